package hosting

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/lockfile"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// holderLockFile is in the data directory. Unlike the directory's own lock, it is held until the process dies.
const holderLockFile = "HOLDER"

const (
	lockRetry   = 50 * time.Millisecond
	withoutLock = "permits that this process or the last one leaves open will need a resolver or a person"
)

// Lock takes the lock that all of a process's guards run under. It returns nil if it cannot have the lock.
func Lock(dataDir string, log *slog.Logger) *guard.Lock {
	name, err := lockfile.Take(filepath.Join(dataDir, holderLockFile))
	return lockOrNil(name, err, log)
}

// LockWhenFree is Lock for a process that may start while its predecessor drains. The caller must run await,
// which takes the lock once the predecessor has exited, unless its context ends first.
func LockWhenFree(dataDir string, log *slog.Logger) (lock *guard.Lock, await func(context.Context)) {
	path := filepath.Join(dataDir, holderLockFile)
	name, err := lockfile.Take(path)
	if !errors.Is(err, syscall.EWOULDBLOCK) {
		return lockOrNil(name, err, log), func(context.Context) {}
	}
	log.Warn("serving without the lock file until another process lets go of it", "error", err)
	lock, taken := guard.AwaitedLock()
	return lock, func(ctx context.Context) {
		for errors.Is(err, syscall.EWOULDBLOCK) && pause.For(ctx, lockRetry) {
			name, err = lockfile.Take(path)
		}
		if err == nil {
			taken(name)
			log.Info("this process now has its lock file")
		} else if ctx.Err() == nil {
			log.Warn(withoutLock, "error", err)
		}
	}
}

func lockOrNil(name string, err error, log *slog.Logger) *guard.Lock {
	if err != nil {
		log.Warn(withoutLock, "error", err)
		return nil
	}
	return guard.HeldLock(name)
}
