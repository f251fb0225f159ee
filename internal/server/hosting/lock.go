package hosting

import (
	"log/slog"
	"path/filepath"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/lockfile"
)

// holderLockFile is in the data directory. Unlike the directory's own lock, it is held until the process dies.
const holderLockFile = "HOLDER"

// Lock takes the lock that all of a process's guards run under. It returns nil if it cannot have the lock.
func Lock(dataDir string, log *slog.Logger) *guard.Lock {
	name, err := lockfile.Take(filepath.Join(dataDir, holderLockFile))
	if err != nil {
		log.Warn(
			"permits that this process or the last one leaves open will need a resolver or a person", "error", err)
		return nil
	}
	return guard.HeldLock(name)
}
