package authority

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// itemsPerCall bounds the carriers in one call to a shard.
const itemsPerCall = 1024

// neighbor gathers what this leader has to ask of one shard, which may be its own, so that a step makes few calls.
type neighbor struct {
	shard     topology.GroupID
	questions []stateQuestion
	// rebinds wait for their adoptions to be sent, and adopting counts the carriers in those that are.
	rebinds  []*rebind
	adopting int

	// Releases are asked for one call at a time.
	releases  []dueRelease
	releasing bool
	retryAt   replica.Instant
}

// neighbor returns that of the shard which owns the slot.
func (r *role) neighbor(slot ident.Slot) *neighbor {
	shard := r.leader.Map().Shard(slot).ID
	if at := slices.IndexFunc(r.neighbors, func(n *neighbor) bool { return n.shard == shard }); at >= 0 {
		return r.neighbors[at]
	}
	r.neighbors = append(r.neighbors, &neighbor{shard: shard})
	return r.neighbors[len(r.neighbors)-1]
}

// callNeighbors makes the calls that are due, and returns when the next one is.
func (r *role) callNeighbors(now replica.Instant) replica.Instant {
	wake := replica.Never
	for _, n := range r.neighbors {
		r.sendQuestions(n)
		r.sendAdoptions(n, now)
		switch {
		case n.releasing || len(n.releases) == 0:
		case now < n.retryAt:
			wake = min(wake, n.retryAt)
		default:
			r.sendReleases(n, now)
		}
	}
	return wake
}
