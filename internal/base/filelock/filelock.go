// Package filelock keeps other processes away from a file or a directory.
package filelock

import (
	"errors"
	"os"
	"syscall"
)

// Lock is held until it is closed, or its process ends.
type Lock struct{ file *os.File }

// Take locks the file without waiting, and takes it over. If another holds it, the error is syscall.EWOULDBLOCK.
func Take(file *os.File) (*Lock, error) {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, err
	}
	return &Lock{file}, nil
}

// Close unlocks first. Closing alone would leave the lock with a child process that is just being started.
func (l *Lock) Close() error {
	return errors.Join(syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN), l.file.Close())
}
