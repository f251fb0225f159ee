package sim

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// network carries frames. Each has its own delay, so any may overtake another.
type network struct {
	// dropsDetours lets a script keep two nodes apart by cutting their own link.
	dropsDetours bool

	w     *world
	links [][]link
	// weather lasts until its end, on every link.
	weather weather
}

// link is one direction between two nodes.
type link struct {
	cutUntil time.Duration
	// buffers: frames wait for the cut to end, as in a socket, and are not lost.
	buffers bool
}

type weather struct {
	until                time.Duration
	lanes                [replica.Lanes]bool
	lose, repeat, holdUp float64
	holdUpTo             time.Duration
}

func newNetwork(w *world) *network {
	n := &network{w: w, links: make([][]link, w.plan.nodes+addedNodes+1)}
	for from := range n.links {
		n.links[from] = make([]link, w.plan.nodes+addedNodes+1)
	}
	return n
}

func (n *network) open(from, to topology.NodeID) bool { return n.links[from][to].cutUntil <= n.w.now }

// cut cuts the links that choose names, for a time.
func (n *network) cut(d time.Duration, buffers bool, choose func(from, to topology.NodeID) bool) {
	for _, from := range n.w.nodes {
		for _, to := range n.w.nodes {
			if from != to && choose(from.id, to.id) {
				n.links[from.id][to.id] = link{n.w.now + d, buffers}
			}
		}
	}
}

func (n *network) heal() {
	n.weather = weather{}
	for _, links := range n.links {
		clear(links)
	}
}

func (n *network) send(leaves time.Duration, from, to topology.NodeID, lane replica.Lane, frame []byte) {
	w := n.w
	if n.dropsDetours && frames.IsDetour(frame) {
		return
	}
	w.trace.add(leaves, uint64(from)<<32|uint64(to), frame)
	if l := n.links[from][to]; l.cutUntil > leaves {
		if !l.buffers {
			return
		}
		leaves = l.cutUntil
	}
	arrives := leaves + w.between(w.plan.latency, 3*w.plan.latency)
	if sky := &n.weather; sky.until > w.now && sky.lanes[lane] {
		if w.chance(sky.lose) {
			return
		}
		if w.chance(sky.repeat) {
			n.deliver(arrives+w.between(w.plan.latency, 3*time.Second), from, to, slices.Clone(frame))
		}
		if w.chance(sky.holdUp) {
			arrives += w.between(sky.holdUpTo/8, sky.holdUpTo)
		}
	}
	n.deliver(arrives, from, to, frame)
}

// deliver hands the frame to whichever process the node runs by then.
func (n *network) deliver(at time.Duration, from, to topology.NodeID, frame []byte) {
	n.w.at(at, func() {
		if p := n.w.node(to).process; p != nil {
			p.run(false, func() { p.Receive(from, frame) })
		}
	})
}

// closePort lets the others find that a node has stopped. Some find it so late that it runs again.
func (n *network) closePort(of topology.NodeID) {
	for _, other := range n.w.nodes {
		n.w.after(n.w.between(n.w.plan.latency, time.Second), func() {
			if p := other.process; p != nil && other.id != of && n.open(other.id, of) {
				p.run(false, func() { p.PeerStopped(of) })
			}
		})
	}
}
