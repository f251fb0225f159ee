package node

import (
	"path/filepath"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/lockfile"
)

// holderLockFile is in the data directory. Unlike the directory's own lock, it is held until the process dies.
const holderLockFile = "HOLDER"

// holderLock returns nil if the node holds no permits itself, or cannot have the lock.
func (n *node) holderLock(services Services) *guard.Lock {
	if len(services.Handlers)+len(services.Upstreams) == 0 {
		return nil
	}
	name, err := lockfile.Take(filepath.Join(n.config.DataDir, holderLockFile))
	if err != nil {
		n.log.Warn(
			"permits that this process or the last one leaves open will need a resolver or a person", "error", err)
		return nil
	}
	return guard.HeldLock(name)
}
