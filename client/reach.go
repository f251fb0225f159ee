package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// CheckReach asks for a newer map, and fails if the client is cut off from the cluster. An answer alone proves too
// little, since the nodes of the client's own machine or zone may be cut off with it. So a node must name the leader
// of a group that it is in, or else most nodes must answer. Stranded is called for each answer that shows neither,
// unless it is that of a spare node, which is in no group.
func (c *Client) CheckReach(ctx context.Context, stranded func()) error {
	var mu sync.Mutex
	answered := map[uint64]bool{}
	return c.askInTurn(ctx, c.routes.Load().workingFirst(), func(ctx context.Context, n *node) error {
		if err := c.askMap(ctx, n); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		answered[n.id.Load()] = true
		if r := c.routes.Load(); 2*len(answered) <= len(r.all) && !slices.ContainsFunc(r.Groups, n.followsLeaderOf) {
			if slices.ContainsFunc(r.Groups, n.isMemberOf) {
				stranded()
			}
			return reason.Unavailable.Errorf("%s has lost touch with its groups; check the network", n.main.url)
		}
		return nil
	})
}

// HasLostMostNodes reports that most nodes have fallen silent, or refuse connections. A client that is only short
// of processors does not find that, since it counts a node's silence in its own turns.
func (c *Client) HasLostMostNodes() bool {
	lost, all := 0, c.routes.Load().all
	for _, n := range all {
		if n.main.failed.Load() {
			lost++
		}
	}
	return 2*lost > len(all)
}

func (n *node) isMemberOf(g *topology.Group) bool {
	return slices.Contains(g.Members, topology.NodeID(n.id.Load()))
}

func (n *node) followsLeaderOf(g *topology.Group) bool {
	return n.isMemberOf(g) && n.opinion.Load().leaders[uint32(g.ID)] != 0
}

func (r *routes) shuffled() []*node {
	nodes := slices.Concat(r.all, r.unlisted)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// workingFirst keeps a row of silent nodes from delaying the first answer, which would look like being cut off.
func (r *routes) workingFirst() []*node {
	var working, failed []*node
	for _, n := range r.shuffled() {
		if n.main.works() {
			working = append(working, n)
		} else {
			failed = append(failed, n)
		}
	}
	return append(working, failed...)
}
