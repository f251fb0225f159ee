package authority

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// itemsPerCall bounds the carriers in one call to a shard.
const itemsPerCall = 1024

// perShard gathers what a job has to ask of each shard, which may be its own, so that a step makes few calls.
type perShard[Queue any] []*neighbor[Queue]

type neighbor[Queue any] struct {
	shard topology.GroupID
	queue Queue
}

// of returns the queue of the shard that owns the slot.
func (p *perShard[Queue]) of(m *topology.Map, slot ident.Slot) *Queue {
	shard := m.Shard(slot).ID
	at := slices.IndexFunc(*p, func(n *neighbor[Queue]) bool { return n.shard == shard })
	if at < 0 {
		at, *p = len(*p), append(*p, &neighbor[Queue]{shard: shard})
	}
	return &(*p)[at].queue
}
