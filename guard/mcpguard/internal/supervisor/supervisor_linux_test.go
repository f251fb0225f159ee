package supervisor

import (
	"bufio"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

// helpers has ways to start a process from a shell. Each prints the id of that process.
var helpers = map[string]string{
	"in the background":          `sleep 600 & echo $!`,
	"deaf to SIGTERM":            `(trap "" TERM; exec sleep 600) & echo $!`,
	"in a session of its own":    `setsid sh -c 'echo $$; exec sleep 600' &`,
	"as a daemon with no traces": `(env -i setsid sh -c 'echo $$; exec /bin/sleep 600 <&- >&- 2>&- 3>&-' &)`,
}

// start runs a script, and returns its input and the process that it names.
func start(t *testing.T, script string) (p *Process, input *os.File, named int) {
	return startWithNotes(t, script, "")
}

func startWithNotes(t *testing.T, script, notes string) (p *Process, input *os.File, named int) {
	theirInput, input, err := os.Pipe()
	must.Do(t, err)
	output, theirOutput, err := os.Pipe()
	must.Do(t, err)
	p = must.Get(Start(Command{
		Arguments: []string{"sh", "-c", script}, Input: theirInput, Output: theirOutput, Notes: notes,
	}))
	theirInput.Close()
	theirOutput.Close()
	t.Cleanup(func() {
		input.Close()
		p.Stop()
		output.Close()
	})
	_, err = fmt.Fscanln(bufio.NewReader(output), &named)
	must.Do(t, err)
	return p, input, named
}

// exists is true of a zombie too.
func exists(process int) bool { return parentOf(strconv.Itoa(process)) != "" }

func TestNoHelperOutlivesTheCommand(t *testing.T) {
	for ending, end := range map[string]func(*Process, *os.File){
		"it exits":      func(_ *Process, input *os.File) { input.Close() },
		"it is hurried": func(p *Process, _ *os.File) { p.Hurry() },
		// This is all that the supervisor sees of a gateway that is killed.
		"its owner dies": func(p *Process, _ *os.File) { p.lifeline.Close() },
		"it is stopped":  func(p *Process, _ *os.File) { p.Stop() },
	} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			for how, script := range helpers {
				p, input, helper := start(t, script+"\nread line")
				go end(p, input)
				defer func() {
					if <-p.Gone(); exists(helper) {
						t.Errorf("the helper %s is still there", how)
					}
				}()
			}
		})
	}
}

func TestAnOrphanIsReapedWhileTheCommandRuns(t *testing.T) {
	p, _, orphan := start(t, `(sleep 0.1 & echo $!); read line`)
	localtest.Eventually(t, func() error {
		if exists(orphan) {
			return fmt.Errorf("process %d is still there", orphan)
		}
		return nil
	})
	select {
	case <-p.Gone():
		t.Error("the command ended with its orphan")
	default:
	}
}

func TestOnlyASupervisorThatHasKilledAllRemovesItsNote(t *testing.T) {
	for _, killed := range []bool{false, true} {
		notes := t.TempDir()
		p, _, supervisor := startWithNotes(t, `echo $PPID; read line`, notes)
		p.NoteServer(0)
		if killed {
			must.Do(t, syscall.Kill(supervisor, syscall.SIGKILL))
		} else {
			p.Hurry()
		}
		killedAll := p.KilledAll()
		if left := must.Get(os.ReadDir(notes)); killedAll == killed || (len(left) > 0) != killed {
			t.Errorf("killed: %t; it reports %t, and has left %v", killed, killedAll, left)
		}
		if killed && !p.HasHelpers() {
			t.Error("a supervisor that is gone is taken for one with no children")
		}
	}
}
