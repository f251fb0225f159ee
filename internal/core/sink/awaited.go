package sink

import (
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Awaited tells a node's API at which of the partitions that the node leads a revoke or a suspension waits for an open
// permit. Settlements then go to the leader at once, and otherwise wait for the round. It decides nothing else.
//
// The zero value is ready. It is safe for concurrent use.
type Awaited struct{ byPartition sync.Map }

// At returns a partition's flag. With a nil Awaited, each call returns a new one.
func (a *Awaited) At(partition topology.GroupID) *atomic.Bool {
	if a == nil {
		return new(atomic.Bool)
	}
	flag, found := a.byPartition.Load(partition)
	if !found {
		flag, _ = a.byPartition.LoadOrStore(partition, new(atomic.Bool))
	}
	return flag.(*atomic.Bool)
}

func (r *role) suspends() bool { return len(r.stepWaiters)+len(r.service.waiters) > 0 }

func (r *role) awaitsPermits() bool { return r.permits.fencedBytes > 0 || r.suspends() }

func (r *role) showAwaited() {
	if awaits := r.awaitsPermits(); awaits != r.awaited.Load() {
		r.awaited.Store(awaits)
	}
}
