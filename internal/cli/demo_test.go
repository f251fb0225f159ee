package cli_test

import (
	"bufio"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

// demoCommand gives the demo a temporary directory of its own, and checks that it is left empty.
func demoCommand(t *testing.T) *exec.Cmd {
	t.Helper()
	command, scratch := exec.Command(localtest.Binary(t), "demo"), t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+scratch)
	t.Cleanup(func() {
		if left, _ := os.ReadDir(scratch); len(left) > 0 {
			t.Errorf("the demo left %v behind", left)
		}
	})
	return command
}

func TestDemoEndsWithAVerifiedCertificate(t *testing.T) {
	output, err := demoCommand(t).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, line := range []string{
		`verdict +quiescent \(final\)`,
		`pay-refunds \(.*accepted-before-cut`,
		`remind-tomorrow \(.*rejected`,
		`close-tickets \(.*rebound.*night-shift`,
		`pay-refunds +refused: REVOKED`,
		`close-tickets +committed, under "night-shift"`,
	} {
		if !regexp.MustCompile(line).Match(output) {
			t.Errorf("no line matches %q in:\n%s", line, output)
		}
	}
}

func TestDemoCleansUpWhenInterrupted(t *testing.T) {
	for _, step := range []string{"1.", "3."} {
		t.Run("at step "+step, func(t *testing.T) {
			command := demoCommand(t)
			stdout, err := command.StdoutPipe()
			if err != nil {
				t.Fatal(err)
			}
			if err := command.Start(); err != nil {
				t.Fatal(err)
			}
			for lines := bufio.NewScanner(stdout); lines.Scan(); {
				if strings.HasPrefix(lines.Text(), step) {
					if err := command.Process.Signal(os.Interrupt); err != nil {
						t.Error(err)
					}
				}
			}
			if err := command.Wait(); command.ProcessState.ExitCode() != 130 {
				t.Errorf("the demo ended with %v, want exit status 130", err)
			}
		})
	}
}
