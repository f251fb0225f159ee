package replica_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
)

var seeds = flag.Uint64("seeds", 60, "how many random histories to try")

// chaos is a world under random faults. It damages a disk only while the other copies are good.
type chaos struct {
	*world
	members []nodeID
	version uint64
	running []nodeID
	held    []packet
	backups map[nodeID]disks
	damaged nodeID
}

func runChaos(t *testing.T, seed uint64) *world {
	c := &chaos{
		world:   newWorld(t, seed, 5, A, B, C),
		members: []nodeID{A, B, C},
		version: 1,
		backups: map[nodeID]disks{},
	}
	c.running, c.carry = c.everyone(), c.mishandle
	for range 3000 {
		if c.random.IntN(25) == 0 {
			c.fault(c.nodes[c.random.IntN(len(c.nodes))])
		}
		for _, id := range c.running {
			c.advance(c.node(id))
		}
		for range 1 + c.random.IntN(4) {
			c.round(c.running...)
		}
	}
	for _, n := range c.nodes {
		if n.failed != nil || n.log.FailSyncs {
			c.crash(n.id)
		}
	}
	c.setMap(newMap(c.version, len(c.nodes), c.members...), A)
	c.operator = c.giveUpLostEntries
	c.heal(c.members...)
	c.await("the old members to leave", func() bool {
		return !slices.ContainsFunc(c.everyone(), func(id nodeID) bool {
			return !slices.Contains(c.members, id) && len(c.stores(id)) > 0
		})
	})
	return c.world
}

// giveUpLostEntries empties the damaged disk in the one stall that the replicas must not end by themselves.
func (c *chaos) giveUpLostEntries() {
	all := map[nodeID]replica.Status{}
	for _, n := range c.nodes {
		all[n.id] = n.status()
	}
	if replicatest.NeedsEmptying(c.damaged, c.members, all) {
		c.restore(c.damaged, c.node(c.damaged).emptied())
	}
}

func (c *chaos) advance(n *node) {
	n.now += pace
	switch {
	case n.failed != nil && !n.log.FailSyncs:
		c.t.Fatalf("node %d stopped: %v", n.id, n.failed)
	case n.failed != nil:
		c.crash(n.id)
	case n.Node == nil && c.random.IntN(20) == 0:
		c.start(n.id)
	case n.Node != nil && c.random.IntN(15) == 0:
		c.submit(n.id)
	}
	n.stalled = n.stalled && c.random.IntN(30) != 0
	if c.random.IntN(50) == 0 {
		c.setMap(newMap(c.version, len(c.nodes), c.members...), n.id)
	}
}

func (c *chaos) mishandle(p packet) []packet {
	switch c.random.IntN(50) {
	case 0:
		return nil
	case 1:
		c.held = append(c.held, p)
		return nil
	case 2:
		c.held = append(c.held, p)
	case 3, 4:
		if len(c.held) > 0 {
			at := c.random.IntN(len(c.held))
			late := c.held[at]
			c.held = slices.Delete(c.held, at, at+1)
			return []packet{p, late}
		}
	}
	return []packet{p}
}

func (c *chaos) fault(n *node) {
	switch c.random.IntN(16) {
	case 0:
		c.crash(n.id)
	case 1:
		n.log.FailSyncs = n.Node != nil
	case 2:
		n.stalled = true
	case 3:
		c.running = slices.DeleteFunc(c.everyone(), func(id nodeID) bool { return id == n.id })
	case 4, 5:
		c.backups[n.id] = n.clone()
	case 6, 7, 8:
		c.damage(n)
	case 9:
		if c.random.IntN(4) == 0 {
			for _, id := range c.everyone() {
				c.crash(id)
			}
		}
	case 10:
		if !slices.Contains(c.members, n.id) && c.settled() {
			c.members = slices.Clone(c.members)
			c.members[c.random.IntN(len(c.members))] = n.id
			c.version++
		}
	default:
		c.running = c.everyone()
	}
}

// settled reports that the last damage has been repaired.
func (c *chaos) settled() bool { return c.damaged == 0 || c.ready(c.members...) }

func (c *chaos) damage(n *node) {
	if !c.ready(c.members...) || c.damaged != 0 && !c.repaired() {
		return
	}
	c.damaged = n.id
	c.crash(n.id)
	switch c.random.IntN(4) {
	case 0:
		n.disks = n.emptied()
	case 1:
		if backup, ok := c.backups[n.id]; ok {
			n.disks = backup.clone()
		}
	case 2:
		n.volume.Corrupt(mainStore)
	case 3:
		if names, _ := n.log.List(); len(names) > 0 {
			n.log.Corrupt(names[len(names)-1-c.random.IntN(min(len(names), 3))], c.random.IntN(1024))
		}
	}
}

// repaired reports that the members are the voters, on all of them.
func (c *chaos) repaired() bool {
	return !slices.ContainsFunc(c.members, func(id nodeID) bool {
		return !slices.Equal(c.node(id).status().Voters, slices.Sorted(slices.Values(c.members)))
	})
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			if w := runChaos(t, seed); len(w.applied) < 20 {
				t.Fatalf("only %d appends were committed, which shows little", len(w.applied))
			}
		})
	}
}

func TestASeedHasOneHistory(t *testing.T) {
	first, second := runChaos(t, 7), runChaos(t, 7)
	if !maps.Equal(first.applied, second.applied) || first.random.Uint64() != second.random.Uint64() {
		t.Fatal("two runs of one seed differ")
	}
}
