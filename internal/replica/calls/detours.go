package calls

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// echoAfter is how long a node may owe an answer before it is asked for an echo, and how often it is asked again.
	echoAfter = 200 * time.Millisecond
	// detourAfter is how long it may owe one before the authority's nodes are asked to reach it.
	detourAfter = 2 * echoAfter
)

// way is how a frame gets to a node, or has come from one.
type way struct {
	node topology.NodeID
	// via passes it on. It is 0 for a direct link.
	via topology.NodeID
}

// detours takes calls around a broken link. A leader keeps its majority without that link, so nothing else would
// bring its callers back.
//
// Only the authority's nodes pass frames on, since they alone may speak for another. An answer returns the way that
// its question came, so it proves that way in both directions. Raft's frames never take a detour.
type detours struct {
	router *Router

	mu sync.Mutex
	// doubted has the nodes that have not answered directly since they were last asked something.
	doubted map[topology.NodeID]*doubt
}

type doubt struct {
	since, lastAsked, echoAsked instant
	// via has brought an answer at viaHeard, unless it is 0.
	via      topology.NodeID
	viaHeard instant
}

func (d *detours) patience() time.Duration { return detourAfter + d.router.host.RoundTrip() }

// ask sends a frame that needs an answer.
func (d *detours) ask(to topology.NodeID, lane frames.Lane, frame []byte) {
	w := way{node: to}
	if to != d.router.self {
		now := d.router.host.Now()
		d.mu.Lock()
		if d.doubted[to] == nil {
			d.doubted[to] = &doubt{since: now, echoAsked: now}
		}
		d.doubted[to].lastAsked, w.via = now, d.doubted[to].via
		d.mu.Unlock()
	}
	d.router.sendBy(w, lane, frame)
}

// reach reports that a detour to the node works.
func (d *detours) reach(node topology.NodeID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.doubted[node] != nil && d.doubted[node].via != 0
}

// heard notes an answer. The direct link is best, and a detour is kept while it works.
func (d *detours) heard(from way) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch o := d.doubted[from.node]; {
	case from.via == 0:
		delete(d.doubted, from.node)
	case o != nil && o.via == 0 && d.router.host.Now()-o.since >= d.patience():
		d.router.host.Warn("a peer answers only through another node; check the link", "peer", from.node,
			"through", from.via)
		fallthrough
	case o != nil && o.via == from.via:
		o.via, o.viaHeard = from.via, d.router.host.Now()
	}
}

func (d *detours) step(now instant) {
	for _, w := range d.echoesDue(now) {
		d.router.sendBy(w, frames.LaneUrgent, frames.New(frames.EchoRequest, 0, 0))
	}
}

func (d *detours) echoesDue(now instant) (due []way) {
	m := d.router.host.Map()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, to := range slices.Sorted(maps.Keys(d.doubted)) {
		o := d.doubted[to]
		if now-o.viaHeard > d.patience()+echoAfter {
			o.via = 0
		}
		if o.via == 0 && now-o.lastAsked > routeLife {
			delete(d.doubted, to)
			continue
		}
		if now-o.echoAsked < echoAfter {
			continue
		}
		o.echoAsked, due = now, append(due, way{node: to})
		for _, other := range m.Proto.Nodes {
			via := topology.NodeID(other.Id)
			wanted := o.via == via || o.via == 0 && now-o.since >= d.patience()
			if wanted && via != to && via != d.router.self && mayPassOn(m, via) {
				due = append(due, way{to, via})
			}
		}
	}
	return due
}

func mayPassOn(m *topology.Map, node topology.NodeID) bool {
	return m.HasHosted(node, topology.KindAuthority) && !m.Node(node).GetRemoved()
}

func (n *Router) sendBy(w way, lane frames.Lane, frame []byte) {
	if w.via == 0 {
		n.host.Send(w.node, lane, frame)
		return
	}
	outer := frames.New(frames.PassOn, 0, len(frame))
	outer = codec.AppendNumbers(outer, uint64(w.node), number(lane == frames.LaneUrgent))
	n.host.Send(w.via, lane, append(outer, frame...))
}

// passOn tells the frame's receiver who has sent it.
func (n *Router) passOn(from topology.NodeID, body *codec.Reader) {
	to, lane := topology.NodeID(body.Uvarint()), frames.LaneCalls
	if readBool(body) {
		lane = frames.LaneUrgent
	}
	if !body.Failed && to != n.self && mayPassOn(n.host.Map(), n.self) {
		outer := codec.AppendNumbers(frames.New(frames.Passed, 0, len(body.Rest)), uint64(from))
		n.host.Send(to, lane, append(outer, body.Rest...))
	}
}

func (n *Router) receivePassed(via topology.NodeID, body *codec.Reader) (ok bool) {
	m, from := n.host.Map(), topology.NodeID(body.Uvarint())
	if from == n.self || m.Node(from) == nil || m.Node(from).Removed || !mayPassOn(m, via) {
		n.host.Warn("dropped a frame that one node passed on for another", "from", from, "through", via)
		return true
	}
	version, kind, group := frames.ReadHeader(body)
	return version == frames.Version && n.dispatchCall(way{from, via}, kind, group, body)
}
