package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/permitid"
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
	byID   map[topology.NodeID]*node
	byName map[string]*node
	all    []*node
	// unlisted has the URLs that the client was given and the map lacks, such as a forwarded port.
	unlisted []*node
	// hosts has the nodes that hold a shard.
	hosts []*node
}

// givenWaysTo returns the given URLs at which a node has answered that serves the group's calls.
// They are the only way in where the map's URLs cannot be reached, as behind a balancer.
func (r *routes) givenWaysTo(g *group) (ways []*node) {
	if len(r.unlisted) == 0 {
		return nil
	}
	serving := r.hosts
	if g.service != "" {
		serving = r.members(r.Partitions(g.service)...)
	}
	for _, n := range r.unlisted {
		if slices.Contains(serving, r.byID[topology.NodeID(n.id.Load())]) {
			ways = append(ways, n)
		}
	}
	return ways
}

// named returns the way to one node, or nil. A given URL at which it has answered goes before the map's, which
// cannot be corrected while the authority is down.
func (r *routes) named(name string) *node {
	listed := r.byName[name]
	for _, n := range r.unlisted {
		if listed != nil && r.byID[topology.NodeID(n.id.Load())] == listed && !n.main.failed.Load() {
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
		if err := cmp.Or(n.main.unusable, cmp.Or(n.operator, n.main).unusable); err != nil {
			return err
		}
		if !slices.Contains(c.seeds, n) {
			c.seeds, c.turns = append(c.seeds, n), slices.Insert(c.turns, rand.N(len(c.turns)+1), n)
		}
	}
	if err := c.fetchMap(ctx, c.seeds); err != nil {
		return err
	}
	c.spreadOverEdges(ctx)
	return nil
}

// spreadOverEdges draws the client's edge, since a whole fleet may have been given the same list.
func (c *Client) spreadOverEdges(ctx context.Context) {
	first, given := c.edge.Load(), c.seeds
	if first == nil || len(given) < 2 {
		return
	}
	if drawn := c.turns[0]; drawn != first {
		ctx, cancel := context.WithTimeout(ctx, failTicks*watchTick)
		defer cancel()
		if c.askMap(ctx, drawn) == nil && drawn.id.Load() == 0 {
			c.edge.Store(drawn)
		}
	}
	for _, n := range given {
		if l := n.main.link.Load(); l != nil && n != c.edge.Load() {
			l.closeIfIdle()
		}
	}
}

// nodeAt needs mapMu once the client runs.
func (c *Client) nodeAt(url string) *node {
	if c.nodes[url] == nil {
		c.nodes[url] = c.newNode(url)
	}
	return c.nodes[url]
}

func (c *Client) fetchMap(ctx context.Context, nodes []*node) error {
	return c.askInTurn(ctx, nodes, c.askMap)
}

// askInTurn asks the nodes until one answers well, without waiting long for a silent one.
func (c *Client) askInTurn(ctx context.Context, nodes []*node, ask func(context.Context, *node) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(nodes))
	var first error
	for asked, failed := 0, 0; failed < len(nodes); {
		var hedge <-chan time.Time
		if asked < len(nodes) {
			n := nodes[asked]
			if !c.start(func() { results <- ask(ctx, n) }) {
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
	askedAt, request := c.now(), &apiv1.GetMapRequest{}
	if known := c.routes.Load(); known != nil {
		request.KnownVersion = known.Proto.Version
	}
	answer, err := c.getMap(ctx, n, request)
	if err == nil {
		err = c.checkMoveID(answer)
	}
	if err != nil {
		cause := strings.TrimSuffix(messageOf(err), tryAnother)
		return reason.Unavailable.Errorf("%s did not answer (%s); %s", n.main.url,
			strings.Replace(cause, n.main.url, "it", 1), whatToCheck(n.main.url))
	}
	now := c.now()
	r, err := c.adopt(n, answer)
	if err != nil {
		return reason.Unavailable.Errorf("%s answered with a map that cannot be used (%v); check the URL",
			n.main.url, err)
	}
	n.id.Store(answer.Node)
	n.opinion.Store(&opinion{askedAt, answer.Leaders})
	var witnesses []*node
	for id, named := range answer.Leaders {
		if g := r.groups[topology.GroupID(id)]; g != nil {
			g.followMajority(r, now)
			if known := g.lead.Load(); g.service == "" && known.leader != r.byID[topology.NodeID(named)] {
				witnesses = append(witnesses, known.members...)
			}
		}
	}
	c.settleDispute(witnesses, now)
	return nil
}

func (c *Client) getMap(ctx context.Context, n *node, request *apiv1.GetMapRequest) (*apiv1.GetMapResponse, error) {
	via := &unary{group: c.ungrouped, options: Options{Once: true, Timeout: mapTimeout}, at: n}
	return apiv1.NewClusterClient(via).GetMap(ctx, request)
}

// adopt returns the newest routes, which are this map's if it is newer.
// The first answer also decides whether the client calls edges or nodes.
func (c *Client) adopt(from *node, answer *apiv1.GetMapResponse) (*routes, error) {
	p := topology.Whole(answer)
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
	case answer.Edge != "" && c.edge.Load() == nil:
		// An edge's map has the edge's own URL for every node.
		return nil, reason.Invalid.Errorf("it is an edge's, and this client calls the nodes")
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
	r.hosts = r.members(r.Shards...)
	if old.Map == nil && answer.Edge != "" {
		c.edge.Store(from)
	}
	c.routes.Store(r)
	return r, nil
}

// findPartition is routes.partition for a service that may be newer than the client's map.
func (c *Client) findPartition(ctx context.Context, service string, at seat) (*group, error) {
	r := c.routes.Load()
	if g := r.partition(service, at); g != nil {
		return g, nil
	}
	if err := c.refresh(ctx, slices.Concat(r.hosts, c.seeds)); err != nil {
		return nil, err
	}
	if g := c.routes.Load().partition(service, at); g != nil {
		return g, nil
	}
	return nil, reason.Invalid.Errorf("this cluster has no service %.60q; check its spelling, or add it", service)
}

// refresh gets a map that is no older than its own call. Callers that come together share one question.
func (c *Client) refresh(ctx context.Context, nodes []*node) error {
	calledAt := c.now()
	select {
	case c.refreshing <- struct{}{}:
		defer func() { <-c.refreshing }()
	case <-ctx.Done():
		return reason.Unavailable.Errorf("the call ended before any node gave the cluster's map; try again")
	}
	if c.refreshed.askedAt < calledAt {
		if edge := c.edge.Load(); edge != nil {
			nodes = slices.Concat([]*node{edge}, c.seeds)
		}
		askedAt := c.now()
		err := c.fetchMap(ctx, nodes)
		if ctx.Err() != nil {
			return err
		}
		c.refreshed.askedAt, c.refreshed.err = askedAt, err
	}
	return c.refreshed.err
}

// AskNode asks whatever node is at the URL for its id and its map, once.
func AskNode(ctx context.Context, url string, config *tls.Config) (*apiv1.GetMapResponse, error) {
	if err := CheckURL(url); err != nil {
		return nil, err
	}
	c := newClient(Config{TLS: config})
	defer c.Close()
	return c.getMap(ctx, c.nodeAt(url), &apiv1.GetMapRequest{})
}
