package logqueue

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledReaderCostsOneWaitAndTheLinesThatDoNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reading, writing := io.Pipe()
		w := &Writer{out: writing}
		const lines = 3000
		began := time.Now()
		for i := range lines {
			fmt.Fprintf(w, "%01023d\n", i)
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("the callers waited %s", waited)
		}
		go func() {
			w.Flush()
			writing.Close()
		}()
		read, _ := io.ReadAll(reading)
		kept := 1 + maxBytes/1024
		if got := strings.Split(string(read), "\n"); len(got) != kept+2 ||
			!strings.HasSuffix(got[kept], fmt.Sprint("lines=", lines-kept)) {
			t.Errorf("%d lines were read, and the last is %.100q", len(got)-1, got[len(got)-2])
		}
	})
}

func TestALineIsWrittenWhenWriteReturns(t *testing.T) {
	var out strings.Builder
	w := New(&out)
	synctest.Test(t, func(t *testing.T) {
		if fmt.Fprintln(w, "last words"); out.String() != "last words\n" {
			t.Errorf("the log has %q", out.String())
		}
	})
}

func TestAProcessOutlivesItsLogsReader(t *testing.T) {
	if os.Getenv("LOG_TO_A_BROKEN_PIPE") != "" {
		w := New(os.Stderr)
		fmt.Fprintln(w, "nobody reads this")
		w.Flush()
		return
	}
	reading, writing, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writing.Close()
	reading.Close()
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env, child.Stderr = append(os.Environ(), "LOG_TO_A_BROKEN_PIPE=1"), writing
	if err := child.Run(); err != nil {
		t.Error(err)
	}
}
