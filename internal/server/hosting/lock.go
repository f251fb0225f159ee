package hosting

import (
	"errors"
	"log/slog"
	"path/filepath"
	"syscall"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/lockfile"
)

// holderLockFile is in the data directory. Unlike the directory's own lock, it is held until the process dies.
const holderLockFile = "HOLDER"

const withoutLock = "permits that this process or the last one leaves open will need a resolver or a person"

// Lock takes the lock that all of a process's guards run under. It returns nil if it cannot have the lock.
func Lock(dataDir string, log *slog.Logger) *guard.Lock {
	lock, err := LockUnlessHeld(dataDir, log)
	if err != nil {
		log.Warn(withoutLock, "error", err)
	}
	return lock
}

// LockUnlessHeld is Lock, except that it fails if a live process holds the lock.
func LockUnlessHeld(dataDir string, log *slog.Logger) (lock *guard.Lock, err error) {
	switch name, err := lockfile.Take(filepath.Join(dataDir, holderLockFile)); {
	case errors.Is(err, syscall.EWOULDBLOCK):
		return nil, err
	case err != nil:
		log.Warn(withoutLock, "error", err)
	default:
		lock = guard.HeldLock(name)
	}
	return lock, nil
}
