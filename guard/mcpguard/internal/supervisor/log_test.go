package supervisor

import (
	"bufio"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

// runWithLog runs a script to its end while this program's standard error is the log, and returns its output.
func runWithLog(t *testing.T, log *os.File, script string) string {
	output, theirOutput, err := os.Pipe()
	must.Do(t, err)
	defer output.Close()
	input := must.Get(os.Open(os.DevNull))
	defer input.Close()
	own := os.Stderr
	os.Stderr = log
	p, err := Start(Command{Arguments: []string{"sh", "-c", script}, Input: input, Output: theirOutput})
	os.Stderr = own
	must.Do(t, err)
	theirOutput.Close()
	log.Close()
	line, _ := bufio.NewReader(output).ReadString('\n')
	if !p.KilledAll() {
		t.Error("the supervisor did not end cleanly")
	}
	return line
}

func TestACommandGoesOnWhateverBecomesOfTheLogsReader(t *testing.T) {
	for _, reader := range []string{"stalled", "ended"} {
		unread, log, err := os.Pipe()
		must.Do(t, err)
		defer unread.Close()
		if reader == "ended" {
			unread.Close()
		}
		if got := runWithLog(t, log, `seq 500000 >&2 && echo done`); got != "done\n" {
			t.Errorf("the log's reader has %s, and the command printed %q", reader, got)
		}
	}
}

func TestTheLogGetsACommandsLastWords(t *testing.T) {
	read, log, err := os.Pipe()
	must.Do(t, err)
	defer read.Close()
	runWithLog(t, log, `printf 'first\nno line end' >&2`)
	if got := string(must.Get(io.ReadAll(read))); strings.TrimSpace(got) != "first\nno line end" {
		t.Errorf("the log has %q", got)
	}
}
