//go:build linux && amd64

package main

import (
	"sync"
	"time"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

// hedge is how long an entry may stay uncommitted before the spare follower gets it too.
const hedge = int64(3 * time.Millisecond)

// mark heads an entry, and is all of an acknowledgement.
type mark struct{ Group, Index, Commit uint32 }

// entry is one that the leader has sent, and has not yet seen committed.
type entry struct {
	index   uint32
	at      int64
	outputs []output
	leaves  []*leaf
	then    []func()
}

// group is one replica of a service or of the authority. Its leader never changes.
type group struct {
	node  *node
	id    int
	trio  trio
	lanes []*lane
	// last is the newest entry, syncing the newest in the write under way,
	// and durable the newest on each member's disk.
	last, syncing, commit uint32
	durable               [3]uint32

	ops          []op
	positions    [][]int32
	opaque       []row
	then         []func()
	dueAt        int64
	urgent       bool
	flying, free []*entry
	frame        []byte
}

func (g *group) leads() bool { return g.trio[0] == g.node.id }

// eachLane runs a stage, on several cores only if it has many items.
func (g *group) eachLane(items int, stage func(i int, l *lane)) {
	if items < *parallel || len(g.lanes) == 1 {
		for i, l := range g.lanes {
			stage(i, l)
		}
		return
	}
	var all sync.WaitGroup
	for i, l := range g.lanes[1:] {
		all.Go(func() { stage(i+1, l) })
	}
	stage(0, g.lanes[0])
	all.Wait()
}

// decide checks the new requests in equal parts, and then gives each to its root's lane.
func (g *group) decide(ops []op, now int64) {
	n, k := len(ops), len(g.lanes)
	g.eachLane(n, func(i int, l *lane) {
		for j := range k {
			g.positions[i*k+j] = g.positions[i*k+j][:0]
		}
		for p := i * n / k; p < (i+1)*n/k; p++ {
			if !*fronts {
				ops[p].check(l.signer, now/1e6)
			}
			to := &g.positions[i*k+int(ops[p].Lane)]
			*to = append(*to, int32(p))
		}
	})
	g.eachLane(n, func(i int, l *lane) {
		for j := range k {
			l.decide(g.id, ops, g.positions[j*k+i])
		}
	})
	// All groups share the ticks, so that a node's entries share a message and a sync.
	period := max(int64(*tick), 1)
	g.ops, g.dueAt = g.ops[:0], min(g.dueAt, (now+period-1)/period*period)
}

// want asks for an entry, at once or when the next effects come.
func (g *group) want(now bool) {
	if now {
		g.dueAt = 0
	} else if g.dueAt == never {
		g.dueAt = sys.Now() + int64(max(*linger, *tick)+time.Millisecond)
	}
}

func (g *group) fence(root name) {
	lane := laneOf(&root)
	g.lanes[lane].end(row{Root: root, Kind: kFence, Lane: lane})
	g.want(*fences != "ride")
	g.urgent = true
}

func (g *group) settle(c *call) {
	l := g.lanes[c.Lane]
	drained := l.end(row{Root: c.Root, Kind: kSettle, Lane: uint8(c.Lane), Result: int64(c.Row)})
	l.answer(c.ID, c.Client, kEffect, c.Row)
	g.want(*settles == "now" || drained && *fences != "ride")
}

// seal makes one entry of all the lanes' rows, and sends it.
func (g *group) seal(now int64) {
	e := &entry{outputs: make([]output, len(g.lanes))}
	if n := len(g.free); n > 0 {
		e, g.free = g.free[n-1], g.free[:n-1]
	}
	g.last++
	e.index, e.at, e.then, g.then = g.last, now, g.then, nil
	parts := append(make([][]byte, 0, 20), sys.BytesOf(&mark{uint32(g.id), g.last, g.commit}), sys.Bytes(g.opaque))
	for i, l := range g.lanes {
		parts, l.log = append(parts, sys.Bytes(l.log)), l.log[:0]
		e.outputs[i], l.output = l.output, e.outputs[i]
	}
	g.frame = appendFrame(g.frame[:0], fAppend, parts...)
	n, ownAt := g.node, now+int64(*gather)
	if g.urgent {
		ownAt = now
	}
	n.wal.add(g.frame, ownAt)
	first := n.byID[g.trio[1]]
	first.out = append(first.out, g.frame...)
	n.spare, n.held, n.heldUntil = n.byID[g.trio[2]], append(n.held, g.frame...), min(n.heldUntil, now+int64(*spare))
	if g.urgent && *fences == "both" || len(n.held) > 256<<10 {
		n.heldUntil = now
	}
	n.Entries++
	g.flying, g.opaque, g.dueAt, g.urgent = append(g.flying, e), g.opaque[:0], never, false
}

// signLeaves runs while the entries with their fences are being committed.
func (g *group) signLeaves() {
	for _, e := range g.flying {
		for i := range e.outputs {
			for _, root := range e.outputs[i].drained {
				e.leaves = append(e.leaves, g.lanes[i].leaf(root))
			}
			e.outputs[i].drained = e.outputs[i].drained[:0]
		}
	}
}

// release answers for the entries that are on two disks.
func (g *group) release() {
	d := g.durable
	g.commit = max(min(d[0], d[1]), min(d[0], d[2]), min(d[1], d[2]))
	for len(g.flying) > 0 && g.flying[0].index <= g.commit {
		g.signLeaves()
		e, n := g.flying[0], g.node
		g.flying = g.flying[:copy(g.flying, g.flying[1:])]
		for i := range e.outputs {
			o := &e.outputs[i]
			var to *link
			for j := range o.answers {
				if a := &o.answers[j]; to == nil || to.id != int(a.Client) {
					to = n.byID[int(a.Client)]
				}
				to.send(fAnswer, sys.BytesOf(&o.answers[j]))
			}
			if len(o.calls) > 0 {
				to = n.byID[upstreamID()]
				to.out = append(to.out, o.calls...)
			}
			o.answers, o.calls = o.answers[:0], o.calls[:0]
		}
		for _, f := range e.leaves {
			n.tell(authorityGroup(), fLeaf, sys.BytesOf(f))
		}
		for _, f := range e.then {
			f()
		}
		e.leaves, g.free = nil, append(g.free, e)
	}
}

// follow takes an entry from the leader.
func (g *group) follow(body []byte) {
	m := sys.Cast[mark](body)[0]
	if m.Index != g.last+1 {
		panic("a gap in the log")
	}
	g.last, g.commit = m.Index, m.Commit
	g.node.wal.add(body, 0)
	for _, r := range sys.Cast[row](body[len(sys.BytesOf(&m)):]) {
		if r.Link = m.Index; g.id != authorityGroup() {
			g.lanes[r.Lane].log = append(g.lanes[r.Lane].log, r)
		}
	}
}

func (g *group) apply() {
	if len(g.lanes) > 0 && len(g.lanes[0].log) > 0 && g.lanes[0].log[0].Link <= g.commit {
		g.eachLane(len(g.lanes[0].log)*len(g.lanes)/4, func(_ int, l *lane) { l.apply(g.commit) })
	}
}
