package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestRepairScripts(t *testing.T) {
	t.Parallel()
	withRepair := func(s script) plan {
		p := s.plan()
		p.repairAfter = time.Second
		return p
	}
	runScriptsOn(t, withRepair, []script{
		{"every first member is lost in turn", three, everyMemberIsLostInTurn},
		{"two that were cut off meet again", three, formerMembersMeet},
		{"two of five are lost together", five, twoOfFiveAreLost},
		{"four of five restart in turn while one is down", five, fourRestartInTurn},
		{"a run reaches the leader and no witness", five, passWithoutAWitness},
	})
}

// repairAround waits until repair has made the partition whole without those nodes.
func (w *world) repairAround(lost ...topology.NodeID) {
	repaired := func() bool {
		_, _, whole := w.standing(w.paymentService())
		return whole && !slices.ContainsFunc(lost, func(id topology.NodeID) bool {
			return slices.Contains(w.paymentService().Members, id)
		})
	}
	if !w.await(20*ms, timeout, repaired) {
		history.Violate(history.Progress, "nothing has replaced the nodes %v\n%s", lost, w.describeReplicas())
	}
}

// startRepair waits until every other node is a known standby of each log, and returns a function that ends repair.
func (w *world) startRepair() (stop func()) {
	stopped := false
	w.repairWhile(func() bool { return !stopped })
	lacksStandbys := func(g *topology.Group) bool {
		return g.Log() == g.ID && len(g.Members)+len(g.KnownStandbys) < len(w.nodes)
	}
	prepared := func() bool { return !slices.ContainsFunc(mapOf(w.node(1).state).Groups, lacksStandbys) }
	if !w.await(20*ms, timeout, prepared) {
		history.Violate(history.Progress, "the spares have not become standbys")
	}
	return func() { stopped = true }
}

func (w *world) destroy(id topology.NodeID) {
	n := w.node(id)
	n.crash(true)
	n.gone, n.media = true, w.blankMedia()
}

func everyMemberIsLostInTurn(w *world) {
	carrier := w.begin()
	defer w.startRepair()()
	for _, id := range nodes(1, 2, 3) {
		w.destroy(id)
		w.repairAround(id)
		w.useEveryService(carrier)
	}
}

// Nodes 1 and 2 are a majority of the members that node 1 knows, and node 2 then forgets that there were others.
func formerMembersMeet(w *world) {
	carrier := w.begin()
	defer w.startRepair()()
	old := w.node(2).clone()
	for _, id := range nodes(1, 2) {
		w.network.cut(forever, false, func(from, to topology.NodeID) bool { return from == id || to == id })
		w.repairAround(id)
		w.useEveryService(carrier)
	}
	w.network.heal()
	w.network.cut(forever, false, func(from, to topology.NodeID) bool { return (from <= 2) != (to <= 2) })
	for range 2 {
		w.sleep(2 * time.Second)
		w.pay(1, carrier)
		w.restore(2, old.clone())
	}
	w.network.heal()
	w.sleep(4 * time.Second)
}

func twoOfFiveAreLost(w *world) {
	carrier := w.begin()
	defer w.startRepair()()
	w.destroy(1)
	w.destroy(2)
	w.useEveryService(carrier)
	w.repairAround(1, 2)
}

func fourRestartInTurn(w *world) {
	carrier := w.begin()
	disks := []media{w.node(1).media, w.node(2).clone(), w.blankMedia(), w.node(4).clone()}
	w.node(5).crash(true)
	for i, disk := range disks {
		id := topology.NodeID(i + 1)
		w.restore(id, disk)
		if !w.await(20*ms, timeout, func() bool { return w.statusOf(id).Ready }) {
			history.Violate(history.Progress, "node %d waits for the one that is down", id)
		}
		w.useEveryService(carrier)
	}
}

// Nodes 3 and 4 have node 2's farewell. If its next run joined without an answer from either, they would give the
// farewell to a backup of the stop.
func passWithoutAWitness(w *world) {
	carrier := w.begin()
	w.connect(nodes(1, 3, 4, 5), nodes(2, 3, 4))
	stopped := w.stopCleanly(2)
	w.connect(nodes(1, 3, 4, 5), nodes(1, 2, 5))
	w.node(2).start()
	w.soon(w.joined(2))
	w.payAmong(carrier, 1, 2, 5)
	w.connect(nodes(2, 3, 4))
	w.restore(2, stopped)
	w.payAmong(carrier, 3, 2, 4)
}
