//go:build !linux

package supervisor

import (
	"os"
	"syscall"
)

func ownProgram() (string, error) { return os.Executable() }

func adoptOrphans() {}

func signalOthers(s syscall.Signal) { signalGroup(s) }
