package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// In these scripts the first shard is on nodes 1 to 3, so that its leader can be deposed.
func TestDeposedLeaderScripts(t *testing.T) {
	t.Parallel()
	replicatedShard := func(s script) plan {
		p := s.plan()
		p.shards[0] = three
		return p
	}
	sinks := []uint64{4, 5, 6}
	runScriptsOn(t, replicatedShard, []script{
		{"deposed leader is asked about a root that it thinks live", sinks, deposedLeaderHasALiveRoot},
		{"deposed leader is asked about a revoke that it thinks pending", sinks, deposedLeaderHasAPendingRevoke},
		{"deposed leader is asked to stream a root that it thinks live", sinks, deposedLeaderStreams},
		{"deposed leader is asked for a certificate that has been amended", sinks, deposedLeaderLacksAnAmendment},
		{"deposed leader is confirmed late", sinks, func(w *world) { deposedLeaderIsConfirmedLate(w, 70*ms, 190*ms) }},
		{"permit closes too late for a confirmation", sinks, func(w *world) {
			deposedLeaderIsConfirmedLate(w, 270*ms, 350*ms)
		}},
	})
}

func (w *world) behindItsBack(change, ask func()) {
	w.behindLeaderOf(w.layout.Shards[0].ID, change, ask)
}

// behindLeaderOf pauses a group's leader while change runs through its successor. The old leader
// then wakes, hears from nobody, and is the first to be asked.
func (w *world) behindLeaderOf(group topology.GroupID, change, ask func()) {
	const pause = 8 * time.Second
	facts := w.groups[group]
	old, wakes := facts.leader, w.now+pause
	old.pause(pause)
	w.network.cut(pause+time.Second, false, func(from, to topology.NodeID) bool {
		return from == old.node.id || to == old.node.id
	})
	w.entrance = w.node(7)
	w.await(10*ms, pause/2, func() bool { return facts.leader != old })
	change()
	w.sleep(max(wakes-w.now-100*ms, 0))
	w.entrance = old.node
	ask()
	w.entrance = nil
	if facts.staleRequestAt < wakes {
		history.Violate(history.Progress, "the script's request did not reach the deposed leader")
	}
}

func (w *world) revokeToTheEnd(root *history.Root) {
	w.persist(root, func() bool { return w.cut(root, 500) && root.Ended() })
}

func deposedLeaderHasALiveRoot(w *world) {
	root, _ := w.agent()
	w.behindItsBack(func() { w.revokeToTheEnd(root) }, func() { w.certify(root) })
}

func deposedLeaderStreams(w *world) {
	root, _ := w.agent()
	w.behindItsBack(func() { w.revokeToTheEnd(root) }, func() { w.certifyOnceFinal(root) })
}

func deposedLeaderHasAPendingRevoke(w *world) {
	root, carrier := w.agent()
	w.send(7, carrier, mail, habits{dawdle: time.Second})
	w.sleep(50 * ms)
	w.cut(root, 100)
	w.behindItsBack(func() { w.revokeToTheEnd(root) }, func() { w.certify(root) })
}

func deposedLeaderLacksAnAmendment(w *world) {
	_, carrier := w.agent()
	w.send(7, carrier, mail, habits{upstream: ident.Unknown})
	w.aroundAmendment = func(root *history.Root, amend func()) {
		w.behindItsBack(amend, func() { w.checkRevisions(root) })
	}
}

// The old leader wakes, and is the first to reach the partition, where a permit is open. Its successor gets through
// some time after that. The permit then closes, while the partition still takes the old one for the leader.
func deposedLeaderIsConfirmedLate(w *world, successorAfter, closesAfter time.Duration) {
	w.dropDetours()
	const pause = 950 * ms
	root := w.rootIn(0)
	carrier := w.child(root.Self, "child0") // It has only the first service, mail.
	facts := w.groups[w.layout.Shards[0].ID]
	old, wakes := facts.leader, w.now+pause
	w.send(7, carrier, mail, habits{dawdle: pause + closesAfter})
	w.sleep(50 * ms)
	w.network.cut(wakes+successorAfter-w.now, false, func(from, to topology.NodeID) bool {
		return min(from, to) <= 3 && max(from, to) == 7
	})
	w.entrance, w.patience = old.node, 2*pause
	w.launch(func() { w.cut(root, uint32(2*pause/ms)) })
	w.sleep(50 * ms)
	w.entrance, w.patience = w.node(7), 0
	old.pause(wakes - w.now)
	w.network.cut(2*pause, false, func(from, to topology.NodeID) bool {
		return from == old.node.id || to == old.node.id
	})
	w.network.cut(wakes-w.now, false, func(from, to topology.NodeID) bool {
		return min(from, to) == old.node.id && max(from, to) == 7
	})
	w.sleep(wakes - w.now + closesAfter + 20*ms)
	w.entrance = facts.leader.node
	answered := w.history.Status(root)
	if reply, err := call(w, w.shard(root.ID), &pb.Await{Roots: []*apiv1.RootEpoch{reference(root)}}); err == nil {
		answered(reply.Revocations[0])
	}
	w.entrance = nil
}
