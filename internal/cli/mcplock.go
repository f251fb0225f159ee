package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/server/node"
)

// lock returns nil if there is no lock file.
//
// A stdio server outlives a killed gateway, and goes on with the calls in its pipe. So each gateway's server
// inherits a lock on a file of its own, and an earlier gateway counts as dead only once that is free too.
func (f *gatewayFlags) lock() (*guard.Lock, error) {
	if f.lockFile == "" {
		return nil, nil
	}
	lock, err := node.TakeHolderLock(f.lockFile)
	if err != nil {
		return nil, fmt.Errorf("%w; give each gateway a --lock-file of its own", err)
	}
	dir := f.lockFile + ".servers"
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	earlier, listErr := os.ReadDir(dir)
	f.Inherit, err = os.CreateTemp(dir, "")
	if err := errors.Join(listErr, err); err != nil {
		return nil, err
	}
	ended := make(chan struct{})
	go func() {
		for _, entry := range earlier {
			if err := awaitUnlocked(filepath.Join(dir, entry.Name()), f.Log); err != nil {
				f.Log.Warn("the last gateway's open permits will need a person", "error", err)
				return
			}
		}
		close(ended)
	}()
	lock.Wait = ended
	return lock, unix.Flock(int(f.Inherit.Fd()), unix.LOCK_EX)
}

// awaitUnlocked removes a file once no process has a lock on it.
func awaitUnlocked(path string, log *slog.Logger) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		log.Warn("an earlier gateway's tool server still runs, so no declared time does; "+
			"if it hangs, end the processes that have this file open", "file", path)
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return err
	}
	return os.Remove(path)
}
