// Package gatewaylock chooses and takes the lock file by which a restarted MCP gateway proves that the last one
// is dead, with every tool server that it started. It also keeps the notes that lie beside that file.
package gatewaylock

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/lockfile"
	"github.com/rootfence/rootfence/internal/base/sealednote"
)

// maxOwnLocks bounds the gateways of one service that one user runs on one machine with no --lock-file.
const maxOwnLocks = 256

// stopSuffix names the mark of a clean stop. It only orders the choice of a lock, and proves nothing.
const stopSuffix = ".stopped"

// File is one gateway's lock file.
type File struct {
	// Path is the file. If it is "", Take chooses one in the user's state directory.
	Path    string
	Service string
	Log     *slog.Logger
	// Inherit and Notes are set by Take, for the fields of those names in mcpguard.Config.
	Inherit *os.File
	Notes   string
	// stopMark is "" unless the lock is a default one.
	stopMark string
}

func take(path string) (*guard.Lock, error) {
	name, err := lockfile.Take(path)
	if err != nil {
		return nil, err
	}
	return guard.HeldLock(name), nil
}

// Take returns nil if no lock file was given, and none can be made.
func (f *File) Take(cluster string, open OpenPermits) (*guard.Lock, error) {
	if f.Path != "" {
		lock, err := take(f.Path)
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
func (f *File) takeOwnLock(cluster string, open OpenPermits) (lock *guard.Lock, err error) {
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
	for _, f.Path = range open.neediestFirst(ownLocks(dir, f.Service)) {
		if lock, err = take(f.Path); !errors.Is(err, unix.EWOULDBLOCK) {
			break
		}
	}
	if err == nil {
		f.stopMark = f.Path + stopSuffix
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

// FormerSecrets lies beside the lock. A restart may take another default lock, so those of one key share it.
func (f *File) FormerSecrets(apiKey string) sealednote.File {
	path := f.Path
	if f.stopMark != "" {
		path = filepath.Join(filepath.Dir(path), fmt.Sprintf("%s.%.4x", f.Service, sha256.Sum256([]byte(apiKey))))
	}
	return sealednote.File{Path: path + ".masked", Keys: map[uint16][]byte{0: []byte(apiKey)}}
}

// MarkStop notes a clean stop beside a default lock.
func (f *File) MarkStop() {
	if f.stopMark != "" {
		_ = os.WriteFile(f.stopMark, nil, 0o600)
	}
}
