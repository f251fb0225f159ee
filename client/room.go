package client

import (
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/share"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxCalls and maxBytes bound what one group holds: queued, sent and waiting for a retry.
	maxCalls = 1 << 16
	maxBytes = 64 << 20
	// agentPlaces bounds the unbatched calls with a token that an edge passes on, such as a Finish that waits.
	// A node takes no more on one connection. A request takes one more place for each placeBytes.
	agentPlaces, placeBytes = 4096, 4 << 10
)

var (
	errFull = reason.Overloaded.Errorf(
		"the client already holds %d calls or %d MiB for this group; wait for answers and try again",
		maxCalls, maxBytes>>20)
	errNoShare = reason.Overloaded.Errorf(
		"too many calls are under way at this edge, for this root or in all; slow down and try again")
)

// room counts the calls that a group holds. An edge divides it among its callers' roots, by the rule of package share.
type room struct {
	heldCalls, heldBytes atomic.Int64

	agentsMu sync.Mutex
	agents   share.Book[ident.Root]
}

// hold counts a call against the bounds, unless it returns an error.
func (r *room) hold(c *call) error {
	if !r.holdAgents(c) {
		return errNoShare
	}
	size := len(c.body)
	calls, bytes := int(r.heldCalls.Add(1)), int(r.heldBytes.Add(int64(size)))
	var err error
	switch {
	case c.weight() == 0:
		// New work gets half of the room, so that it keeps out no revoke, nor a settlement that one is waiting for.
		if calls > 2*maxCalls || bytes > 2*maxBytes {
			err = errFull
		}
	case c.relayed:
		// The root has no more here than it has at the edge's door, or than the whole group has.
		own, calls, bytes := c.ticket.Earlier(), calls-1, bytes-size
		if !share.Fits(1, min(own, calls), calls, maxCalls) || !share.Fits(size, min(own<<10, bytes), bytes, maxBytes) {
			err = errNoShare
		}
	case calls > maxCalls || bytes > maxBytes:
		err = errFull
	}
	if err != nil {
		r.release(c)
	}
	return err
}

func (r *room) holdAgents(c *call) bool {
	if c.unary == nil || c.unary.agent == "" {
		return true
	}
	r.agentsMu.Lock()
	defer r.agentsMu.Unlock()
	return r.agents.Take(c.unary.agent, c.places(), agentPlaces)
}

func (r *room) release(c *call) {
	r.heldCalls.Add(-1)
	r.heldBytes.Add(int64(-len(c.body)))
	if c.unary != nil && c.unary.agent != "" {
		r.agentsMu.Lock()
		defer r.agentsMu.Unlock()
		r.agents.Give(c.unary.agent, c.places())
	}
}

func (c *call) places() int { return min(1+len(c.body)/placeBytes, agentPlaces/2) }
