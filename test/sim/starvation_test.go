package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// In these scripts every group is on nodes 1 to 3, and node 1 leads them all. Random traffic goes on throughout.
func TestStarvationScripts(t *testing.T) {
	t.Parallel()
	together := func(s script) plan {
		p := s.plan()
		p.nodes, p.control, p.shards = 3, three, [][]uint64{three, three}
		p.partitions[mail], p.actionGap = [][]uint64{three}, 30*ms
		return p
	}
	runScriptsOn(t, together, []script{
		{"leaders leave a starved machine and return", three, leadersLeaveAStarvedMachine},
		{"all machines are starved", three, allMachinesAreStarved},
		{"successor is cut off as it takes over from a starved machine", three, successorOfAStarvedMachineIsCutOff},
	})
}

// beginSampling starts the traffic, and has each node measure its waits as a real one does.
func (w *world) beginSampling() {
	w.stormy = true
	w.populate()
	w.spawn(w.sendTraffic)
	for _, n := range w.nodes {
		w.sampleWaits(n.process)
	}
	w.sleep(2 * time.Second)
}

func (w *world) sampleWaits(p *process) {
	due := w.now + w.between(15*ms, 25*ms)
	w.at(due, func() {
		p.run(false, func() {
			p.NoteWait(w.now - due)
			w.sampleWaits(p)
		})
	})
}

// starve leaves some nodes a fifth of their time.
func (w *world) starve(d time.Duration, ids ...topology.NodeID) {
	for at := w.now; at < w.now+d; at += 10 * ms {
		for _, id := range ids {
			p := w.node(id).process
			w.at(at, func() { p.pause(8 * ms) })
		}
	}
}

func (w *world) requireLeader(id topology.NodeID) {
	for _, g := range w.layout.Groups {
		if leader := w.node(id).status(g.ID).Leader; leader != id {
			history.Violate(history.Progress, "node %d leads %s, and node %d should", leader, g.Name, id)
		}
	}
}

func leadersLeaveAStarvedMachine(w *world) {
	w.beginSampling()
	w.starve(6*time.Second, 1)
	w.sleep(5 * time.Second)
	w.requireLeader(2)
	w.await(100*ms, timeout, func() bool {
		return !slices.ContainsFunc(w.layout.Groups, func(g *topology.Group) bool {
			return w.node(1).status(g.ID).Leader != 1
		})
	})
	w.requireLeader(1)
}

func allMachinesAreStarved(w *world) {
	w.beginSampling()
	term := w.statusOf(1).Term
	w.starve(6*time.Second, 1, 2, 3)
	w.sleep(10 * time.Second)
	if w.requireLeader(1); w.statusOf(1).Term != term {
		history.Violate(history.Progress, "the leadership has moved")
	}
}

// The views that node 2 has just got must lapse, while the starved node makes the majority that revokes roots.
func successorOfAStarvedMachineIsCutOff(w *world) {
	w.beginSampling()
	w.starve(12*time.Second, 1)
	w.await(ms/4, 5*time.Second, w.leads(2))
	if !w.leads(2)() {
		history.Violate(history.Progress, "the starved machine has not handed over")
	}
	w.network.cut(2*w.plan.lease, false, func(from, to topology.NodeID) bool { return from == 2 || to == 2 })
	w.sleep(2*w.plan.lease + time.Second)
}
