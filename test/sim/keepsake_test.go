package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestKeepsakeScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"the others are killed in turn while one is down", three, killedInTurn(1)},
		{"the others are killed in turn while two are down", five, killedInTurn(1, 5)},
		{"a copy is put back while the machine stays up", three, copyIsPutBack},
		{"a run on another machine comes between", three, runElsewhereComesBetween},
		{"a process is killed before it has caught up", three, killedUnderTheFloor},
		{"the peer that last met it is moved out", three, lastPeerIsMovedOut},
		{"a leader whose last entries were replaced is killed", three, formerLeaderIsKilled},
		{"a run on another machine is vouched for", three, runElsewhereIsVouchedFor},
		{"every disk is put back while the machines stay up", three, everyDiskIsPutBack},
	})
}

// startWith restarts a node on a disk, and on a machine whose memory has those keepsakes.
func (w *world) startWith(id topology.NodeID, disk media, kept replicatest.Keepsakes) {
	n := w.node(id)
	n.crash(false)
	n.media, n.keepsakes = disk, kept
	n.start()
}

// kill returns what the node has left.
func (w *world) kill(id topology.NodeID) (media, replicatest.Keepsakes) {
	w.node(id).crash(false)
	return w.node(id).clone(), w.node(id).keepsakes
}

func killedInTurn(down ...topology.NodeID) func(*world) {
	return func(w *world) {
		carrier := w.begin()
		for _, id := range down {
			w.node(id).crash(true)
		}
		for _, id := range nodes(2, 3, 3, 2) {
			w.kill(id)
			w.sleep(w.between(ms, 3*time.Second))
			w.node(id).start()
			w.useEveryService(carrier)
		}
	}
}

func copyIsPutBack(w *world) {
	carrier := w.begin()
	old := w.node(2).clone()
	w.connect(nodes(1, 2))
	w.pay(1, carrier)
	w.connect(nodes(2, 3))
	w.startWith(2, old, w.node(2).keepsakes)
	w.payAmong(carrier, 2, 3)
}

func runElsewhereComesBetween(w *world) {
	carrier := w.begin()
	disk, kept := w.kill(2)
	w.restore(2, disk.clone())
	w.soon(w.joined(2))
	w.payAmong(carrier, 1, 2)
	w.connect(nodes(2, 3))
	w.startWith(2, disk, kept)
	w.payAmong(carrier, 2, 3)
}

// Node 2 has heard from node 1 of an entry that it has lost, and a new run would not know that.
func killedUnderTheFloor(w *world) {
	carrier := w.begin()
	old := w.node(2).clone()
	w.connect(nodes(1, 2))
	w.pay(1, carrier)
	w.connect(nodes(1, 2), nodes(2, 3))
	w.restore(2, old)
	w.soon(w.joined(2))
	w.connect(nodes(2, 3))
	w.sleep(200 * ms)
	w.kill(2)
	w.node(2).start()
	w.payAmong(carrier, 2, 3)
}

// Node 2 runs elsewhere without ever meeting node 3, which is no member by then.
func lastPeerIsMovedOut(w *world) {
	carrier := w.begin()
	disk, kept := w.kill(2)
	w.move(w.paymentService(), 3, 4)
	w.soon(func() bool { return len(w.statusOf(1).Voters) == 3 && w.statusOf(1).Voters[2] == 4 })
	w.connect(nodes(1, 2, 4))
	w.restore(2, disk.clone())
	w.sleep(2 * time.Second)
	w.payAmong(carrier, 1, 2)
	w.connect(nodes(2, 3))
	w.startWith(2, disk, kept)
	w.soon(w.joined(2))
	w.payAmong(carrier, 4, 2)
}

func formerLeaderIsKilled(w *world) {
	carrier := w.begin()
	w.connect(nodes(2, 3))
	for range 12 {
		w.pay(1, carrier)
	}
	w.soon(w.leads(2, 3))
	w.connect(nodes(1, 2, 3))
	w.sleep(3 * time.Second)
	w.node(2).crash(true)
	w.kill(1)
	w.node(1).start()
	w.useEveryService(carrier)
}

// Node 3 is only cut off, so it would confirm the keepsake that node 2 has left on its first machine.
func runElsewhereIsVouchedFor(w *world) {
	carrier := w.begin()
	w.connect(nodes(1, 2))
	disk, kept := w.kill(2)
	w.restore(2, disk.clone())
	w.sleep(time.Second)
	w.node(2).vouchFor(w.paymentService().ID)
	w.soon(w.joined(2))
	w.payAmong(carrier, 1, 2)
	w.connect(nodes(2, 3))
	w.startWith(2, disk, kept)
	w.payAmong(carrier, 2, 3)
}

// Each node also restarts on its backup, which uses its keepsake up.
func everyDiskIsPutBack(w *world) {
	carrier := w.begin()
	old, newest := map[topology.NodeID]media{}, map[topology.NodeID]media{}
	for _, id := range nodes(1, 2, 3) {
		old[id] = w.node(id).clone()
	}
	w.useEveryService(carrier)
	w.sleep(200 * ms)
	for _, id := range nodes(1, 2, 3) {
		newest[id], _ = w.kill(id)
		w.startWith(id, old[id], w.node(id).keepsakes)
		w.restore(id, w.node(id).media)
	}
	w.payAmong(carrier, 1, 2, 3)
	for _, id := range nodes(1, 2, 3) {
		w.restore(id, newest[id])
	}
}
