//go:build linux && amd64

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

type counts struct{ CPU, Switches, Syncs, Messages, Entries float64 }

// report has what a node did while traffic was measured, and a checksum of each replica's state.
type report struct {
	From, To counts
	Sums     map[int]uint64
}

type node struct {
	*endpoint
	counts
	id              int
	groups          []*group
	byGroup         []*group
	wal             *wal
	authority       *authority
	stores          []*store
	checked, unused chan *checked
	// held has the entries that the spare follower has not been sent. A node's groups have the same spare.
	spare     *link
	held      []byte
	heldUntil int64
	report    report
	marks     int
}

func runNode(id int) {
	sys.Ordinary = !*raw
	if *fronts {
		*threads += *clients
	}
	runtime.GOMAXPROCS(*threads + *lanes - 1)
	var files []*os.File
	for i := range neighbours(id) {
		files = append(files, os.NewFile(uintptr(3+i), "socket"))
	}
	n := &node{endpoint: connect(id, files, *shell == "goroutines"), id: id, heldUntil: never}
	n.byGroup, n.authority = make([]*group, *services+1), &authority{node: n, revokes: map[name]*revoke{}}
	load := 0.0
	for i := range n.byGroup {
		if m := members(i); slices.Contains(m[:], id) {
			g := &group{node: n, id: i, trio: m, dueAt: never, positions: make([][]int32, *lanes**lanes)}
			for i < *services && len(g.lanes) < *lanes {
				g.lanes = append(g.lanes, newLane(i))
			}
			n.groups, n.byGroup[i], load = append(n.groups, g), g, load+*rate*share(i)
		}
	}
	n.wal = newWAL(fmt.Sprintf("%s/log-%d", *dir, id), (4+int(load/16000))<<20, n.endpoint)
	n.stores = openStores(n)
	if *fronts {
		n.startFronts()
	}
	fmt.Println("ready")
	sys.Must(fmt.Scan(&start))
	setStart(start)
	n.run(n)
	n.report.Sums = map[int]uint64{}
	for _, g := range n.groups {
		for _, l := range g.lanes {
			if !g.leads() {
				l.apply(g.last)
			}
			n.report.Sums[g.id] += l.sum
		}
	}
	sys.Check(json.NewEncoder(os.Stdout).Encode(n.report))
	_, _ = os.Stdin.Read(make([]byte, 1)) // It returns when the parent has gone.
}

// tell sends a frame to a group's leader, which may be this node.
func (n *node) tell(group int, kind uint32, body []byte) {
	if to := members(group)[0]; to != n.id {
		n.byID[to].send(kind, body)
	} else {
		n.frame(nil, kind, body)
	}
}

func (n *node) frame(from *link, kind uint32, body []byte) {
	switch kind {
	case fEffect:
		g := n.byGroup[sys.Cast[request](body)[0].Service]
		g.ops = append(g.ops, op{body: body, client: uint16(from.id)})
	case fAppend:
		n.byGroup[sys.Cast[mark](body)[0].Group].follow(body)
	case fAck:
		m := sys.Cast[mark](body)[0]
		g := n.byGroup[m.Group]
		g.durable[slices.Index(g.trio[:], from.id)] = m.Index
	case fCalled:
		c := &sys.Cast[call](body)[0]
		n.byGroup[c.Group].settle(c)
	case fFence:
		n.byGroup[body[0]].fence(name(body[1:]))
	case fRevoke:
		n.authority.cut(name(body))
	case fLeaf:
		n.authority.confirm(sys.Cast[leaf](body)[0])
	}
}

// step is one round. What others wait for leaves first, and the node's own chores come last.
func (n *node) step(now int64) int64 {
	if n.wal.done.Load() {
		n.synced()
	}
	for _, g := range n.groups {
		if g.leads() {
			g.release()
		}
	}
	for _, g := range n.groups {
		if len(g.ops) > 0 {
			g.decide(g.ops, now)
		}
	}
	n.decideChecked(now)
	// Once one group makes a round, all that have something waiting join it.
	if slices.ContainsFunc(n.groups, func(g *group) bool { return g.dueAt <= now }) {
		for _, g := range n.groups {
			if g.dueAt != never {
				g.seal(now)
			}
		}
	}
	wakeAt := n.measure(now)
	for _, g := range n.groups {
		if len(g.flying) > 0 && g.flying[0].at+hedge <= now {
			n.heldUntil = now
		}
	}
	if n.heldUntil <= now && len(n.held) > 0 {
		n.spare.out = append(n.spare.out, n.held...)
		n.held = n.held[:0]
	}
	if len(n.held) == 0 {
		n.heldUntil = never
	}
	n.flush()
	if !n.wal.busy && n.wal.dueAt <= now {
		for _, g := range n.groups {
			g.syncing = g.last
		}
		n.Syncs++
		if n.wal.begin(); *shell == "loop" {
			n.synced()
			n.flush()
		}
	}
	for _, g := range n.groups {
		if wakeAt = min(wakeAt, g.dueAt); !g.leads() {
			g.apply()
			continue
		}
		if g.signLeaves(); len(g.flying) > 0 && len(n.held) > 0 {
			wakeAt = min(wakeAt, g.flying[0].at+hedge)
		}
	}
	for _, s := range n.stores {
		s.step(now)
	}
	if !n.wal.busy {
		wakeAt = min(wakeAt, n.wal.dueAt)
	}
	return min(wakeAt, n.heldUntil)
}

// synced takes the end of a write.
func (n *node) synced() {
	n.wal.done.Store(false)
	n.wal.busy = false
	for _, g := range n.groups {
		if g.syncing == g.durable[0] {
			continue
		}
		if g.durable[0] = g.syncing; g.leads() {
			g.release()
		} else {
			n.byID[g.trio[0]].send(fAck, sys.BytesOf(&mark{Group: uint32(g.id), Index: g.syncing}))
		}
	}
}

// measure copies the counters when the measured traffic begins and ends.
func (n *node) measure(now int64) (next int64) {
	times := [...]int64{start + warmUp, end, never}
	if now >= times[n.marks] {
		n.CPU, n.Switches = sys.Usage()
		n.Messages = n.messages
		n.report.From, n.report.To = n.report.To, n.counts
		n.marks++
	}
	return times[n.marks]
}
