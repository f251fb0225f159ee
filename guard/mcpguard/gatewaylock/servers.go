package gatewaylock

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/guard"
)

// firstProcess stands in the place of a boot's id for a gateway whose death kills every process of its container.
const firstProcess = "process 1\n"

// coverServers makes the lock prove nothing until the earlier gateways' servers have ended.
//
// A stdio server outlives a killed gateway, and goes on with the calls in its pipe. So each gateway's server
// inherits a lock on a file of its own, and an earlier gateway counts as dead only once that is free too.
// A helper of the server need not have that lock, so the gateway's supervisors must also have removed their notes.
func (f *File) coverServers(lock *guard.Lock) (err error) {
	dir := f.Path + ".servers"
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	earlier, listErr := os.ReadDir(dir)
	f.Inherit, err = os.CreateTemp(dir, "")
	if err := errors.Join(listErr, err); err != nil {
		return err
	}
	notesOf := func(name string) string { return filepath.Join(f.Path+".running", name) }
	f.Notes = notesOf(filepath.Base(f.Inherit.Name()))
	lifetime := bootID()
	if os.Getpid() == 1 {
		lifetime = []byte(firstProcess)
	}
	_, err = f.Inherit.Write(lifetime)
	if err := errors.Join(err, os.MkdirAll(f.Notes, 0o700)); err != nil {
		return err
	}
	ended := make(chan struct{})
	go func() {
		for _, entry := range earlier {
			if err := awaitServers(filepath.Join(dir, entry.Name()), notesOf(entry.Name()), f.Log); err != nil {
				f.Log.Warn("the last gateway's open permits will need a person", "error", err)
				return
			}
		}
		close(ended)
	}()
	lock.Wait = ended
	return unix.Flock(int(f.Inherit.Fd()), unix.LOCK_EX)
}

// bootID is empty if the system does not tell it.
func bootID() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return id
}

// awaitServers removes an earlier gateway's file and notes, once nothing that it started can still run.
func awaitServers(path, notes string, log *slog.Logger) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		log.Warn("an earlier gateway's tool server still runs, so no declared time does; "+
			"if it hangs, end the processes that have this file open", "file", path)
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
			return err
		}
	}
	lifetime, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	now := bootID()
	allDied := bytes.HasPrefix(lifetime, []byte(firstProcess)) ||
		len(now) > 0 && len(lifetime) > 0 && !bytes.HasPrefix(lifetime, now)
	if !allDied {
		if err := awaitEmpty(notes, log); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(notes); err != nil {
		return err
	}
	return os.Remove(path)
}

// awaitEmpty waits for a person, since no supervisor is left to remove a note.
func awaitEmpty(notes string, log *slog.Logger) error {
	for warned := false; ; warned = true {
		left, err := os.ReadDir(notes)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || len(left) == 0 {
			return err
		}
		if !warned {
			log.Warn("an earlier gateway's supervisor was killed, so its tool server's helpers may still run, "+
				"and revokes wait for them; end any that are left, and then delete this folder", "folder", notes)
		}
		time.Sleep(time.Second)
	}
}
