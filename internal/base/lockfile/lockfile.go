// Package lockfile takes and names the lock on a file. A process that holds a lock has proof that
// every earlier holder of a lock with the same name is dead.
package lockfile

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/internal/base/thismachine"
)

// noteMark begins the file's second line, which has its time of birth and its first time of change.
const noteMark = "\nborn "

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
		text, err = extend(fd, text, rand.Text())
	}
	if born := BirthTime(fd); err == nil && born != "" && !bytes.Contains(text, []byte(noteMark)) {
		var file unix.Stat_t
		if err = unix.Fstat(fd, &file); err == nil {
			text, err = extend(fd, text, fmt.Sprintf("%s%s %v", noteMark, born, file.Ctim))
		}
	}
	if err != nil {
		return "", err
	}
	return lockName(fd, text)
}

func extend(fd int, text []byte, more string) ([]byte, error) {
	_, err := unix.Pwrite(fd, []byte(more), int64(len(text)))
	return append(text, more...), errors.Join(err, unix.Fsync(fd))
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
// A copy of a whole file system is on another device, and no other copy can keep the file's time of birth or of change.
// A chown alters the time of change, so the name takes that from the note if the note is about this very file.
// A file of release 0.5.0 thus keeps the name that its permits have.
func lockName(fd int, text []byte) (string, error) {
	machine, err := thismachine.Name()
	var file unix.Stat_t
	err = errors.Join(err, unix.Fstat(fd, &file))
	random, note, _ := strings.Cut(string(text), noteMark)
	when := cmp.Or(BirthTime(fd), fmt.Sprint(file.Ctim))
	if changed, isOwn := strings.CutPrefix(note, when+" "); isOwn {
		when = changed
	}
	return fmt.Sprintf("%s %d %d %s %s", machine, file.Dev, file.Ino, when, random), err
}
