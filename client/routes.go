package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

const (
	// mapTimeout bounds one question for the map.
	mapTimeout = 5 * time.Second
	// hedgeAfter is how long one node is waited for before the next is asked too.
	hedgeAfter = 100 * time.Millisecond
)

// routes is one version of the map, with the client's state for each part. It never changes.
type routes struct {
	*topology.Map
	groups map[topology.GroupID]*group
	// watched has the same groups, for the watcher.
	watched []*group
	byID    map[topology.NodeID]*node
	byName  map[string]*node
	all     []*node
	// unlisted has the URLs that the client was given and the map lacks, such as a forwarded port.
	unlisted []*node
	// hosts has the nodes that hold a shard.
	hosts []*node
}

// authorityNodes returns every way to a node that serves the Authority's calls, for whichever shard.
func (r *routes) authorityNodes() []*node {
	nodes := r.hosts
	for _, n := range r.unlisted {
		if slices.Contains(r.hosts, r.byID[topology.NodeID(n.id.Load())]) {
			nodes = slices.Concat([]*node{n}, nodes)
		}
	}
	return nodes
}

// named returns the way to one node, or nil. A given URL at which it has answered goes before the map's, which
// cannot be corrected while the authority is down.
func (r *routes) named(name string) *node {
	listed := r.byName[name]
	for _, n := range r.unlisted {
		if listed != nil && r.byID[topology.NodeID(n.id.Load())] == listed && !n.suspect.Load() {
			return n
		}
	}
	return listed
}

func (r *routes) shard(slot ident.Slot) *group { return r.groups[r.Shard(slot).ID] }

// seat is what decides a carrier's partition at one service.
type seat struct {
	home   ident.Slot
	layout ident.Layout
}

func seatOfToken(t token.Token, service string) seat {
	return seat{t.Carrier.Home(), t.Layout(service)}
}

func seatOfPermit(p permitid.ID) seat { return seat{p.Carrier.Home(), p.Layout} }

// partition returns nil for an unknown service. Until the map has a carrier's
// layout, its calls go to the nodes of layout 0, which pass them on.
func (r *routes) partition(service string, at seat) *group {
	if p := cmp.Or(r.PartitionIn(at.layout, service, at.home), r.Partition(service, at.home)); p != nil {
		return r.groups[p.ID]
	}
	return nil
}

func (r *routes) members(groups ...*topology.Group) []*node {
	var nodes []*node
	for _, g := range groups {
		for _, id := range g.Members {
			nodes = append(nodes, r.byID[id])
		}
	}
	return nodes
}

func (c *Client) connect(ctx context.Context, urls []string) error {
	for _, url := range urls {
		n := c.nodeAt(url)
		if n.unusable != nil {
			return n.unusable
		}
		c.seeds = append(c.seeds, n)
	}
	return c.fetchMap(ctx, c.seeds)
}

// nodeAt needs mapMu once the client runs.
func (c *Client) nodeAt(url string) *node {
	if c.nodes[url] == nil {
		c.nodes[url] = newNode(url, c.operatorURLs[url], c.tls, c.dial)
	}
	return c.nodes[url]
}

// fetchMap asks the nodes in turn until one answers, without waiting long for a silent one.
func (c *Client) fetchMap(ctx context.Context, nodes []*node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(nodes))
	var first error
	for asked, failed := 0, 0; failed < len(nodes); {
		var hedge <-chan time.Time
		if asked < len(nodes) {
			n := nodes[asked]
			if !c.start(func() { results <- c.askMap(ctx, n) }) {
				return errClosed
			}
			asked, hedge = asked+1, time.After(hedgeAfter)
		}
		select {
		case err := <-results:
			if err == nil {
				return nil
			}
			first, failed = cmp.Or(first, err), failed+1
		case <-hedge:
		}
	}
	return first
}

// askMap asks one node for the map and its leaders, and applies the answer.
func (c *Client) askMap(ctx context.Context, n *node) error {
	if n.unusable != nil {
		return n.unusable
	}
	ctx, cancel := context.WithTimeout(ctx, mapTimeout)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	// The call needs no key, but a node keeps a connection that has shown one.
	key, _ := metadata.FromOutgoingContext(c.life)
	ctx = metadata.NewOutgoingContext(ctx, key)
	askedAt, request := c.now(), &apiv1.GetMapRequest{}
	if known := c.routes.Load(); known != nil {
		request.KnownVersion = known.Proto.Version
	}
	answer, err := apiv1.NewClusterClient(n.keyedConn(ctx)).GetMap(ctx, request)
	if err != nil {
		return reason.Unavailable.Errorf("%s did not answer (%s); %s", n.url, messageOf(rpc.FromGRPC(err)),
			whatToCheck(n.url))
	}
	now := c.now()
	r, err := c.adopt(topology.Whole(answer))
	if err != nil {
		return reason.Unavailable.Errorf("%s answered with a map that cannot be used (%v); check the URL", n.url, err)
	}
	n.id.Store(answer.Node)
	n.hear(now)
	n.mu.Lock()
	n.opinion, n.roundTrip = opinion{askedAt, answer.Leaders}, min(now-askedAt, cmp.Or(n.roundTrip, time.Second))
	// A client whose calls all wait for upstreams has no other measure of the node.
	for _, b := range n.batchers {
		b.noteDelay(now - askedAt - n.roundTrip)
	}
	n.mu.Unlock()
	for id := range answer.Leaders {
		if g := r.groups[topology.GroupID(id)]; g != nil {
			g.followMajority(r, now)
		}
	}
	return nil
}

// adopt returns the newest routes, which are this map's if it is newer.
func (c *Client) adopt(p *apiv1.ClusterMap) (*routes, error) {
	c.mapMu.Lock()
	defer c.mapMu.Unlock()
	old := c.routes.Load()
	switch {
	case old == nil:
		old = &routes{}
	case p.GetClusterId() != old.Proto.ClusterId:
		return nil, reason.Invalid.Errorf("it is of cluster %.20q, and the client is connected to %s",
			p.GetClusterId(), old.Proto.ClusterId)
	case p.Version <= old.Proto.Version:
		return old, nil
	}
	m, err := topology.New(p)
	if err != nil {
		return nil, err
	}
	r := &routes{
		Map: m, groups: map[topology.GroupID]*group{}, byID: map[topology.NodeID]*node{}, byName: map[string]*node{},
	}
	for id, g := range old.groups {
		r.groups[id] = g
	}
	for _, listed := range p.Nodes {
		if !listed.Removed {
			n := c.nodeAt(listed.Url)
			r.byID[topology.NodeID(listed.Id)], r.byName[listed.Name], r.all = n, n, append(r.all, n)
		}
	}
	for _, listed := range m.Groups {
		if r.groups[listed.ID] == nil {
			r.groups[listed.ID] = newGroup(c, listed)
		}
		r.groups[listed.ID].setMembers(r.members(listed))
	}
	r.unlisted = slices.DeleteFunc(slices.Clone(c.seeds), func(n *node) bool { return slices.Contains(r.all, n) })
	r.hosts, r.watched = r.members(r.Shards...), slices.Collect(maps.Values(r.groups))
	c.routes.Store(r)
	return r, nil
}

// findPartition is routes.partition for a service that may be newer than the client's map.
func (c *Client) findPartition(ctx context.Context, service string, at seat) (*group, error) {
	r := c.routes.Load()
	if g := r.partition(service, at); g != nil {
		return g, nil
	}
	if err := c.fetchMap(ctx, slices.Concat(r.members(r.Shards...), c.seeds)); err != nil {
		return nil, err
	}
	if g := c.routes.Load().partition(service, at); g != nil {
		return g, nil
	}
	return nil, reason.Invalid.Errorf("this cluster has no service %.60q; check its spelling, or add it", service)
}

// AskNode asks whatever node is at the URL for its id and its map, once.
func AskNode(ctx context.Context, url string, config *tls.Config) (*apiv1.GetMapResponse, error) {
	conn, err := dial(url, config, nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	answer, err := apiv1.NewClusterClient(conn).GetMap(ctx, &apiv1.GetMapRequest{})
	return answer, rpc.FromGRPC(err)
}
