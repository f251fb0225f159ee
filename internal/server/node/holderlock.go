package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/guard"
)

// holderLockFile is in the data directory. Unlike the directory's own lock, it is held until the process dies.
const holderLockFile = "HOLDER"

// TakeHolderLock returns a lock that proves the file's earlier holders dead.
func TakeHolderLock(path string) (*guard.Lock, error) {
	// An os.File would be closed by the garbage collector.
	fd, err := unix.Open(path, unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a process that is still alive holds %s: %w", path, err), unix.Close(fd))
	}
	text, err := os.ReadFile(path)
	if err == nil && len(text) == 0 {
		text = []byte(rand.Text())
		_, err = unix.Write(fd, text)
		err = errors.Join(err, unix.Fsync(fd))
	}
	name, nameErr := lockName(fd, text)
	if err := errors.Join(err, nameErr); err != nil {
		return nil, err
	}
	return guard.HeldLock(name), nil
}

// HolderLockName returns the name that TakeHolderLock gives the file's lock, without taking it.
func HolderLockName(path string) (string, error) {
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

// holderLock returns nil if the node holds no permits itself, or cannot have the lock.
func (n *node) holderLock(services Services) *guard.Lock {
	if len(services.Handlers)+len(services.Upstreams) == 0 {
		return nil
	}
	lock, err := TakeHolderLock(filepath.Join(n.config.DataDir, holderLockFile))
	if err != nil {
		n.log.Warn(
			"permits that this process or the last one leaves open will need a resolver or a person", "error", err)
	}
	return lock
}
