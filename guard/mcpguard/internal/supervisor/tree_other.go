//go:build !linux

package supervisor

import (
	"os"
	"syscall"
)

func ownProgram() (string, error) { return os.Executable() }

func adoptOrphans() {}

func signalOthers(s syscall.Signal) { signalGroup(s) }

// leaveNote leaves none here, where the supervisor ends by its own last signal.
func leaveNote(string) (remove func(), _ error) { return func() {}, nil }

// Output is the reading end of a command's standard output.
type Output struct{ *os.File }

// NewOutput also returns the end for the command.
func NewOutput() (*Output, *os.File, error) {
	ours, theirs, err := os.Pipe()
	return &Output{ours}, theirs, err
}

// LastWriter cannot tell here.
func (o *Output) LastWriter() int { return 0 }

// NoteServer does nothing here.
func (p *Process) NoteServer(int) {}

// Unseen says why the server's helpers cannot be seen.
func (p *Process) Unseen() string { return "that needs Linux" }

// HasHelpers cannot see any here.
func (p *Process) HasHelpers() bool { return false }
