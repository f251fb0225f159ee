package control

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// The control state lets something through only under the node's lease. A change that lets less through is complete
// once every node has either confirmed it or lost the lease that it had.

// leaseWait is how long another node's lease may last by this node's clock, which may run faster.
const leaseWait = KeyLease + KeyLease/16

// ErrUnleased refuses a new effect at a node that may have missed a change of its service.
var ErrUnleased = reason.StaleView.Errorf("this node has not heard from the control group lately, " +
	"so it cannot tell whether the service's settings have changed; try again, or try another node")

// Leased returns the newest map, and whether the node may act on it and on any State that it reads afterwards.
func (c *Cache) Leased() (*topology.Map, bool) {
	// The lease is read first: the state that it covers was stored before it.
	current := c.Current()
	m := c.Map()
	return m, current && !m.Node(c.Self).GetRemoved()
}

// AwaitLeased reports what Leased does, after a short wait for a lease that is about to come.
func (c *Cache) AwaitLeased() bool {
	if _, leased := c.Leased(); leased || !c.awaitLease() {
		return leased
	}
	_, leased := c.Leased()
	return leased
}

// Declarations returns a service's, or nil while the node cannot tell whether they were withdrawn.
func (c *Cache) Declarations(service string) *apiv1.Declarations {
	if m, leased := c.Leased(); leased {
		return m.Declarations(service)
	}
	return nil
}

// OlderLeasesEnd returns a time after which no node has a lease on a state that is older than this node's.
func (c *Cache) OlderLeasesEnd() time.Time { return c.snapshot.Load().since.Add(leaseWait) }

// JustRemoved names the nodes that hear no more news, and may still have a lease from before their removal.
func (c *Cache) JustRemoved() (names []string) {
	for name, since := range c.snapshot.Load().removed {
		if time.Since(since) < leaseWait {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// removals returns, by name, when this node first knew of each node's removal. The earlier snapshot may be nil.
func removals(state *pb.ControlState, earlier *snapshot, now time.Time) map[string]time.Time {
	removed := map[string]time.Time{}
	for _, n := range state.Map.Nodes {
		if !n.Removed {
			continue
		}
		removed[n.Name] = now
		if earlier != nil && earlier.topology.Node(topology.NodeID(n.Id)).GetRemoved() {
			removed[n.Name] = earlier.removed[n.Name]
		}
	}
	return removed
}
