package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

// hangVariable names a file that this program makes before it hangs.
const hangVariable = "CI_TEST_HANGS"

func TestMain(m *testing.M) {
	if path := os.Getenv(hangVariable); path != "" {
		hangForAnHour(path)
	}
	m.Run()
}

func hangForAnHour(path string) {
	must.Get(os.Create(path))
	time.Sleep(time.Hour)
}

func script(text string, args ...string) *job {
	return &job{name: "test:a/b", argv: append([]string{"sh", "-c", text}, args...), limit: time.Hour}
}

func await(t *testing.T, what string, done func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Errorf("gave up waiting until %s", what)
			return
		}
	}
}

func TestAFailureIsPrintedWithItsLogAndItsReruns(t *testing.T) {
	var output strings.Builder
	r := &report{out: &output, logs: t.TempDir()}
	j := script(`echo "RERUN AFTER A STALL: TestA"; echo "--- FAIL: TestB" >&2; exit 3`)
	r.add(execute(t.Context(), j, r.logs))
	expect := func(wanted ...string) {
		for _, want := range wanted {
			if !strings.Contains(output.String(), want) {
				t.Errorf("the output lacks %q:\n%s", want, &output)
			}
		}
		output.Reset()
	}
	expect("exit status 3", filepath.Join(r.logs, "test_a_b.log"), "--- FAIL: TestB")
	if r.finish([]*job{j}) == nil {
		t.Error("the run has passed")
	}
	expect("1 times: test:a/b TestA", "--- FAIL: TestB")
}

func TestAJobThatOutlastsItsLimitFails(t *testing.T) {
	j := script(`trap "exit 0" ABRT; sleep 3600 & wait`)
	j.limit = 100 * time.Millisecond
	if r := execute(t.Context(), j, t.TempDir()); r.err == nil || !strings.Contains(r.err.Error(), "had not ended") {
		t.Errorf("the job ended with %v", r.err)
	}
}

func TestAnEndedJobPrintsTheStacksOfItsDescendants(t *testing.T) {
	dir := t.TempDir()
	j := script(`setsid "$0" & wait`, must.Get(os.Executable()))
	j.dir, j.env = dir, []string{hangVariable + "=hangs"}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		await(t, "the job hangs", func() bool { _, err := os.Stat(filepath.Join(dir, "hangs")); return err == nil })
	}()
	r := execute(ctx, j, dir)
	if log := string(must.Get(os.ReadFile(r.log))); r.err == nil || !strings.Contains(log, "hangForAnHour") {
		t.Errorf("the job ended with %v, and its log is:\n%s", r.err, log)
	}
}

func TestAJobLeavesNoProcessBehind(t *testing.T) {
	dir := t.TempDir()
	j := script(`setsid "$0" & echo $!; until [ -e hangs ]; do sleep 0.01; done`, must.Get(os.Executable()))
	j.dir, j.env = dir, []string{hangVariable + "=hangs"}
	r := execute(t.Context(), j, dir)
	must.Do(t, r.err)
	pid := strings.TrimSpace(string(must.Get(os.ReadFile(r.log))))
	await(t, "process "+pid+" has ended", func() bool {
		argv, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/cmdline"))
		return len(argv) == 0
	})
}
