package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// FirstLeavingSeed is the lowest seed in whose run the power fails during moves, and disks come back old or empty.
const FirstLeavingSeed = 8_800_000_000

func drawLeaving(p *plan, random *rand.Rand) {
	p.interruptsMoves, p.ambush, p.storm, p.actionGap = true, 0, 12*time.Second, 150*time.Millisecond
	p.nodes = max(p.nodes, len(p.control)+2)
	if random.IntN(3) == 0 {
		p.shareLogs(p.partitions[p.services[0]])
	}
}

// finishMoves does what the node that leads the control group does, whether or not repair is on.
func (w *world) finishMoves() {
	for {
		w.sleep(200 * time.Millisecond)
		leader := w.groups[topology.Control].leader
		if !slices.ContainsFunc(w.layout.Groups, isBeingLeft) || leader == nil || leader.dead {
			continue
		}
		m := leader.Map()
		finished := repair.Plan(m, w.viewFrom(leader.node, m), &repair.Attendance{}).GetFinishedMoves()
		if finished != nil {
			w.makeMoves(&pb.Repair{MapVersion: m.Proto.Version, FinishedMoves: finished})
		}
	}
}

func isBeingLeft(g *topology.Group) bool { return g.Leaving != nil }

// interruptMoves moves a replica twice, so that the backups from before do not know the node that it is leaving.
func (w *world) interruptMoves() {
	for w.awaitCalm() {
		id := oneOf(w.random, w.layout.Groups...).ID
		for _, n := range w.nodes {
			n.backups = []media{n.clone()}
		}
		spares := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.holds(w.layout.Group(id)) })
		if len(spares) < 2 {
			continue
		}
		w.move(w.layout.Group(id), w.layout.Group(id).Members[0], spares[0].id)
		if !w.awaitCalm() {
			return
		}
		w.await(10*time.Millisecond, 3*time.Second, func() bool { return w.groups[id].leader.node == spares[0] })
		if !w.stormy {
			return
		}
		if w.chance(0.7) && spares[1].process != nil { // The copying is slow.
			spares[1].process.pause(time.Second)
		}
		w.move(w.layout.Group(id), spares[0].id, spares[1].id)
		w.sleep(w.between(200*time.Millisecond, time.Second))
		w.loseAllDisksBut(w.groups[id].leader.node, w.layout.Group(id))
	}
}

// awaitCalm waits until every group is whole, and every node has the map. It reports whether the storm goes on.
func (w *world) awaitCalm() bool {
	isBusy := func(g *topology.Group) bool {
		_, _, whole := w.standing(g)
		return !whole || w.groups[g.ID].impaired
	}
	for w.stormy {
		w.sleep(100 * time.Millisecond)
		if !w.changingMap && !slices.ContainsFunc(w.nodes, w.lacksMap) &&
			!slices.ContainsFunc(w.layout.Groups, isBusy) {
			break
		}
	}
	return w.stormy
}

// loseAllDisksBut cuts the power, and gives the group's other voters old or empty disks. The keeper returns last.
func (w *world) loseAllDisksBut(keeper *node, g *topology.Group) {
	victims := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return n == keeper || !slices.Contains(keeper.status(g.ID).Voters, n.id)
	})
	if !w.stormy || !w.impair(victims...) {
		return
	}
	w.note("fault: blackout during a move", g.Name)
	for _, n := range w.nodes {
		if n.crash(true); slices.Contains(victims, n) {
			n.media = oneOf(w.random, n.backups[0], n.backups[0], w.blankMedia()).clone()
		}
		delay := w.between(time.Millisecond, 500*time.Millisecond)
		if n == keeper {
			delay += 2 * time.Second
		}
		w.after(delay, n.start)
	}
}
