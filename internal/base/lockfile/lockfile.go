// Package lockfile takes and names the lock on a file. A process that holds a lock has proof that
// every earlier holder of a lock with the same name is dead.
package lockfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Take locks the file until the process dies, and returns the lock's name.
func Take(path string) (string, error) {
	// An os.File would be closed by the garbage collector.
	fd, err := unix.Open(path, unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return "", fmt.Errorf("opening %s: %w", path, err)
	}
	if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return "", errors.Join(fmt.Errorf("a process that is still alive holds %s: %w", path, err), unix.Close(fd))
	}
	text, err := os.ReadFile(path)
	if err == nil && len(text) == 0 {
		text = []byte(rand.Text())
		_, err = unix.Write(fd, text)
		err = errors.Join(err, unix.Fsync(fd))
	}
	name, nameErr := lockName(fd, text)
	if err := errors.Join(err, nameErr); err != nil {
		return "", err
	}
	return name, nil
}

// Name returns the name that Take gives the file's lock, without taking it.
func Name(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, readErr := io.ReadAll(file)
	name, err := lockName(int(file.Fd()), text)
	return name, errors.Join(readErr, err)
}

// lockName differs for a copy, which can have the same content and inode and must prove nothing about the original.
// A copy of a whole file system is on another device, and no other copy can keep the time of the file's last change.
func lockName(fd int, text []byte) (string, error) {
	machine, err := os.Hostname()
	var file unix.Stat_t
	err = errors.Join(err, unix.Fstat(fd, &file))
	return fmt.Sprintf("%s %d %d %v %s", machine, file.Dev, file.Ino, file.Ctim, text), err
}
