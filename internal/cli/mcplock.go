package cli

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/sealednote"
	"github.com/rootfence/rootfence/internal/server/node"
)

// firstProcess stands in the place of a boot's id for a gateway whose death kills every process of its container.
const firstProcess = "process 1\n"

// maxOwnLocks bounds the gateways of one service that one user runs on one machine with no --lock-file.
const maxOwnLocks = 256

// stopSuffix names the mark of a clean stop. It only orders the choice of a lock, and proves nothing.
const stopSuffix = ".stopped"

// lock returns nil if no lock file was given, and none can be made.
func (f *gatewayFlags) lock(cluster string, open openPermits) (*guard.Lock, error) {
	if f.lockFile != "" {
		lock, err := node.TakeHolderLock(f.lockFile)
		if err != nil {
			return nil, fmt.Errorf("%w; give each gateway a --lock-file of its own", err)
		}
		f.warnIfChanged(open)
		return lock, f.coverServers(lock)
	}
	lock, err := f.takeOwnLock(cluster, open)
	if err != nil {
		f.Log.Warn("if this gateway crashes, its open permits will need a person; give --lock-file", "error", err)
		return nil, nil
	}
	f.warnIfChanged(open)
	return lock, f.coverServers(lock)
}

// takeOwnLock takes one of the service's files that no gateway holds, so that a restart finds the last one's.
// Machines may share a home directory, and the notes of one mean nothing on another.
func (f *gatewayFlags) takeOwnLock(cluster string, open openPermits) (lock *guard.Lock, err error) {
	state := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(state) {
		if state, err = os.UserHomeDir(); err != nil {
			return nil, err
		}
		state = filepath.Join(state, ".local", "state")
	}
	machine, err := os.Hostname()
	dir := filepath.Join(state, "rootfence", "gateways", machine, url.PathEscape(cluster))
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	for _, f.lockFile = range open.neediestFirst(ownLocks(dir, f.service)) {
		if lock, err = node.TakeHolderLock(f.lockFile); !errors.Is(err, unix.EWOULDBLOCK) {
			break
		}
	}
	if err == nil {
		f.stopMark = f.lockFile + stopSuffix
		_ = os.Remove(f.stopMark)
	}
	return lock, err
}

// ownLocks lists the files whose gateways have not stopped cleanly, then the latest to be given up, then the unused.
func ownLocks(dir, service string) []string {
	var unstopped, stopped, unused []string
	stoppedAt := map[string]time.Time{}
	for n := range maxOwnLocks {
		path := filepath.Join(dir, fmt.Sprintf("%s.%d.lock", service, n))
		if _, err := os.Stat(path); err != nil {
			unused = append(unused, path)
		} else if mark, err := os.Stat(path + stopSuffix); err != nil {
			unstopped = append(unstopped, path)
		} else {
			stopped, stoppedAt[path] = append(stopped, path), mark.ModTime()
		}
	}
	slices.SortStableFunc(stopped, func(a, b string) int { return stoppedAt[b].Compare(stoppedAt[a]) })
	return slices.Concat(unstopped, stopped, unused)
}

// formerSecrets lies beside the lock. A restart may take another default lock, so those of one key share it.
func (f *gatewayFlags) formerSecrets(apiKey string) sealednote.File {
	path := f.lockFile
	if f.stopMark != "" {
		path = filepath.Join(filepath.Dir(path), fmt.Sprintf("%s.%.4x", f.service, sha256.Sum256([]byte(apiKey))))
	}
	return sealednote.File{Path: path + ".masked", Keys: map[uint16][]byte{0: []byte(apiKey)}}
}

// markStop notes a clean stop beside a default lock.
func (f *gatewayFlags) markStop() {
	if f.stopMark != "" {
		_ = os.WriteFile(f.stopMark, nil, 0o600)
	}
}

// coverServers makes the lock prove nothing until the earlier gateways' servers have ended.
//
// A stdio server outlives a killed gateway, and goes on with the calls in its pipe. So each gateway's server
// inherits a lock on a file of its own, and an earlier gateway counts as dead only once that is free too.
// A helper of the server need not have that lock, so the gateway's supervisors must also have removed their notes.
func (f *gatewayFlags) coverServers(lock *guard.Lock) (err error) {
	dir := f.lockFile + ".servers"
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	earlier, listErr := os.ReadDir(dir)
	f.Inherit, err = os.CreateTemp(dir, "")
	if err := errors.Join(listErr, err); err != nil {
		return err
	}
	notesOf := func(name string) string { return filepath.Join(f.lockFile+".running", name) }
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
