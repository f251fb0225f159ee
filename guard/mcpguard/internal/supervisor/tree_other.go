//go:build !linux

package supervisor

import (
	"os"
	"syscall"
)

func ownProgram() (string, error) { return os.Executable() }

func adoptOrphans() {}

func signalOthers(s syscall.Signal) { signalGroup(s) }

// NoteReady does nothing here.
func (p *Process) NoteReady() {}

// HasHelpers cannot see any here.
func (p *Process) HasHelpers() bool { return false }
