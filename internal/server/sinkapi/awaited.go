package sinkapi

import (
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Awaited says at which of the partitions that the node leads a revoke or a suspension waits for an open permit.
// Settlements then go to the leader at once, and otherwise wait for the round.
//
// The zero value is ready. It is safe for concurrent use.
type Awaited struct{ byPartition sync.Map }

// Note is for sink.Config.NoteAwaited.
func (a *Awaited) Note(partition topology.GroupID, awaited bool) { a.at(partition).Store(awaited) }

func (a *Awaited) at(partition topology.GroupID) *atomic.Bool {
	flag, found := a.byPartition.Load(partition)
	if !found {
		flag, _ = a.byPartition.LoadOrStore(partition, new(atomic.Bool))
	}
	return flag.(*atomic.Bool)
}
