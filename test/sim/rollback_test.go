//go:build !race

package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestRollbackScripts(t *testing.T) {
	t.Parallel()
	shortlyArchived := func(s script) plan {
		p := s.plan()
		p.archive.after = 100 * ms
		return p
	}
	runScriptsOn(t, shortlyArchived, []script{
		{"every disk is rolled back", three, everyDiskIsRolledBack(false)},
		{"every disk is rolled back while the store is down", three, everyDiskIsRolledBack(true)},
		{"the store comes back, and garbles what it reads", three, newestBatchIsUnreadable},
		{"an operator vouches for old disks", three, wrongVouch},
		{"an operator vouches for old disks that have taken a cut", three, wrongVouchAfterACut},
		{"a partition is rolled back while the store is down", three, partitionIsRolledBack},
		{"a shard on an old disk is asked for a certificate", three, oldShardIsAskedForACertificate},
		{"a partition's machines are rolled back in turn", three, machinesAreRolledBackInTurn},
		{"the leader is rolled back before another has caught up", three, leaderIsRolledBackLast},
		{"two are rolled back, and the third has been cut off", three, onlyALaggingMemberStaysUp},
		{"all restart while the store is down, and an operator vouches", three, allRestartWithoutTheStore},
		{"members restart in turn while the store is down", three, membersRestartInTurn},
		{"an idle group is cleared", three, idleGroupIsCleared},
		{"an idle group runs on old disks for a minute", three, idleGroupRunsOnOldDisks},
		{"a group gives a permit while another is down", three, changesWhileAnotherIsDown},
		{"a group changes without a note while another is down", three, fencesWhileAnotherIsDown},
		{"an idle group on old disks finds a loss", three, idleGroupOnOldDisksFindsALoss},
	})
	// Only some timings of these catch the mutants SUSPECT_SEALS and SUSPECT_DELIVERS.
	runTimings(t, 5*timings, shortlyArchived, []script{
		{"old disks take cuts, and the store then garbles what it reads", three, cutsBeforeAnUnreadableBatch},
		{"a shard is rolled back while the store is down", three, shardIsRolledBack},
	})
}

func TestControlRollbackScripts(t *testing.T) {
	t.Parallel()
	apart := func(s script) plan {
		p := s.plan()
		p.archive.after, p.control = 100*ms, []uint64{5}
		return p
	}
	runScriptsOn(t, apart, []script{
		{"only the control group is rolled back", three, controlIsRolledBack},
		{"an old disk revokes a key in place of a lost revoke", three, revokeFollowsALostChange(revokeKey("leaked"))},
		{"an old disk revokes a key in place of a lost key", three,
			revokeFollowsALostChange(createKey(operatorKey, "new"))},
	})
}

func createKey(secret, name string) *pb.ChangeControl {
	hash := access.Hash(name)
	key := &pb.StoredKey{Key: &apiv1.Key{Name: name, Roles: []string{string(access.Operator)}}, Hash: hash[:]}
	return &pb.ChangeControl{Secret: secret, Change: &pb.ChangeControl_CreateKey{CreateKey: key}}
}

func revokeKey(name string) *pb.ChangeControl {
	return &pb.ChangeControl{
		Secret: operatorKey, Change: &pb.ChangeControl_RevokeKey{RevokeKey: &apiv1.RevokeKeyRequest{Name: name}},
	}
}

// The revoke gives the old disk the version that the lost change had.
func revokeFollowsALostChange(lost *pb.ChangeControl) func(*world) {
	return func(w *world) {
		insist(w, topology.Control, createKey(operatorKey, "leaked"))
		insist(w, topology.Control, createKey(operatorKey, "other"))
		w.sleep(time.Second)
		old := w.restartAll(nodes(5), nil)
		insist(w, topology.Control, proto.CloneOf(lost))
		w.sleep(3 * time.Second)
		w.storeIsDown(true)
		w.onOldDisks(nodes(5), old, func() {
			insist(w, topology.Control, revokeKey("other"))
			w.storeIsDown(false)
			if w.sleep(3 * time.Second); !w.refusals[5] {
				history.Violate(history.P1, "the control group serves from a disk that lacks a change")
			}
		})
	}
}

// The holder of the revoked key tries to make itself another, while the store is down.
func controlIsRolledBack(w *world) {
	insist(w, topology.Control, createKey(operatorKey, "leaked"))
	old := w.restartAll(nodes(5), nil)
	insist(w, topology.Control, revokeKey("leaked"))
	w.sleep(3 * time.Second)
	w.storeIsDown(true)
	w.onOldDisks(nodes(5), old, func() {
		if !insist(w, topology.Control, &pb.WatchControl{}).Suspect {
			history.Violate(history.P1, "old disks give a full lease on a revoked key")
		}
		for range 5 {
			if _, err := call(w, topology.Control, createKey("leaked", "another")); err == nil {
				history.Violate(history.P1, "a revoked key has made another")
			}
			w.sleep(time.Second)
		}
		w.storeIsDown(false)
		if w.sleep(3 * time.Second); !w.refusals[5] {
			history.Violate(history.P1, "the control group serves from a disk that lacks the revoke of a key")
		}
	})
}

// restartAll restarts the nodes together, on other disks if there are any, and returns those that they had.
func (w *world) restartAll(ids []topology.NodeID, disks []media) (before []media) {
	for i, id := range ids {
		n := w.node(id)
		n.crash(false)
		if before = append(before, n.clone()); disks != nil {
			n.media = disks[i]
		}
	}
	for _, id := range ids {
		w.node(id).start()
	}
	return before
}

// onOldDisks plays a story on a backup. The newest disks then come back, so that the audit has one history to judge.
func (w *world) onOldDisks(ids []topology.NodeID, old []media, story func()) {
	// The simulator's own record of the logs goes back too.
	facts := maps.Clone(w.groups)
	for _, g := range w.layout.Groups {
		if slices.Contains(ids, g.Members[0]) {
			w.groups[g.ID] = &groupFacts{renewedAt: maps.Clone(facts[g.ID].renewedAt)}
		}
	}
	w.expectsRefusal = true
	newest := w.restartAll(ids, old)
	story()
	for _, id := range ids {
		w.node(id).crash(false)
	}
	w.sleep(time.Second)
	w.groups = facts
	w.restartAll(ids, newest)
	w.expectsRefusal = false
	w.storeIsDown(false)
}

func (w *world) keepPaying(carrier *history.Carrier) {
	for range 40 {
		w.attempt(w.history.Effect(carrier, payments, w.name("key")), "pay", habits{})
		w.sleep(100 * ms)
	}
}

var everyNode = nodes(1, 2, 3, 4, 5, 6, 7)

// afterALostRevoke rolls every disk back to before a carrier's revoke. By the story's end, its shard must have stopped.
func (w *world) afterALostRevoke(storeIsDown bool, story func(*history.Carrier)) {
	root, carrier := w.agent()
	w.sleep(time.Second)
	old := w.restartAll(everyNode, nil)
	w.archive(root)
	w.storeIsDown(storeIsDown)
	w.onOldDisks(everyNode, old, func() {
		if story(carrier); !w.refusals[6] {
			history.Violate(history.P1, "the shard of %s serves from a disk that lacks its revoke", root)
		}
	})
}

// A client that reaches the nodes must get nothing, also before the store is back.
func everyDiskIsRolledBack(storeIsDown bool) func(*world) {
	return func(w *world) {
		w.afterALostRevoke(storeIsDown, func(carrier *history.Carrier) {
			if storeIsDown {
				w.keepPaying(carrier)
				w.storeIsDown(false)
				w.sleep(6 * time.Second)
				w.restartAll(everyNode, nil)
			}
			w.keepPaying(carrier)
		})
	}
}

// The old disks have had the time to seal as many batches as they have lost.
func newestBatchIsUnreadable(w *world) {
	w.afterALostRevoke(true, func(carrier *history.Carrier) {
		w.sleep(time.Minute)
		w.objects.fault = "damaged"
		w.keepPaying(carrier)
		w.storeIsDown(false)
		w.sleep(time.Second)
	})
}

// An idle group seals nothing anyway, so this one has news. Its cuts go past the history, and are lost with the disk.
func cutsBeforeAnUnreadableBatch(w *world) {
	lost := w.rootIn(0)
	others := make([]*history.Root, 12)
	for i := range others {
		others[i] = w.rootIn(0)
	}
	old := w.restartAll(nodes(6), nil)
	w.archive(lost)
	w.sleep(time.Second)
	w.storeIsDown(true)
	w.onOldDisks(nodes(6), old, func() {
		for i, root := range others {
			if i == len(others)-2 {
				w.objects.fault = "damaged"
			}
			w.sleep(6 * time.Second)
			cut := &pb.Cut{Roots: [][]byte{[]byte(root.ID)}, Actor: "operator", Reason: "leak", WaitMs: 200}
			// The node stops, rightly, if it can read a batch after all.
			if answer, err := call(w, w.shard(root.ID), cut); err == nil && answer.Revocations[0].Acknowledged {
				history.Violate(history.P5, "an old disk has acknowledged the revoke of %s", root)
			}
		}
	})
}

// Its next upload shows the shard what it has lost.
func wrongVouch(w *world) {
	w.afterALostRevoke(true, func(*history.Carrier) {
		w.sleep(time.Second)
		_ = w.node(6).process.Vouch(w.layout.Shards[0].ID) // If it refuses, the store stops the node all the same.
		w.sleep(time.Second)
		w.storeIsDown(false)
		w.sleep(7 * time.Second)
	})
}

// The shard has news, so it holds no batch back. Only the upload can show it that the store has another.
func wrongVouchAfterACut(w *world) {
	other := w.rootIn(0)
	w.afterALostRevoke(true, func(*history.Carrier) {
		// The cut goes past the history, since it is lost with the old disk.
		insist(w, w.shard(other.ID), &pb.Cut{Roots: [][]byte{[]byte(other.ID)}, Actor: "operator", Reason: "leak"})
		_ = w.node(6).process.Vouch(w.layout.Shards[0].ID)
		w.sleep(time.Second)
		w.storeIsDown(false)
		w.sleep(7 * time.Second)
	})
}

// It has forgotten rows, so its word for a fence is worthless. The newest disks must still get that fence.
func partitionIsRolledBack(w *world) {
	root, carrier := w.agent()
	old := w.restartAll(nodes(1, 2, 3), nil)
	w.keepPaying(carrier)
	w.storeIsDown(true)
	w.onOldDisks(nodes(1, 2, 3), old, func() {
		w.keepPaying(carrier)
		for range 6 {
			w.cut(root, 500)
		}
		if !root.Cut() {
			history.Violate(history.Progress, "the cut of %s waits for the archive", root)
		} else if root.Ended() {
			history.Violate(history.P5, "the revoke of %s has ended by the word of old disks", root)
		}
	})
}

// It has forgotten a fence, and a spawn. Its cuts go past the history, since they are lost with the old disk.
func shardIsRolledBack(w *world) {
	first, _ := w.agent()
	second, _ := w.agent()
	third, _ := w.agent()
	childless := w.rootIn(0)
	old := w.restartAll(nodes(6), nil)
	w.archive(first)
	w.useEveryService(w.child(childless.Self, "agent"))
	w.sleep(time.Second)
	w.storeIsDown(true)
	w.onOldDisks(nodes(6), old, func() {
		for _, root := range []*history.Root{childless, second, third} {
			cut := &pb.Cut{Roots: [][]byte{[]byte(root.ID)}, Actor: "operator", Reason: "leak", WaitMs: 200}
			if insist(w, w.shard(root.ID), cut).Revocations[0].Acknowledged {
				history.Violate(history.P5, "an old disk has acknowledged the revoke of %s", root)
			}
		}
	})
}

// The old disk has no carrier of the root, so it finds the evidence of all of no partitions complete.
func oldShardIsAskedForACertificate(w *world) {
	root := w.rootIn(0)
	old := w.restartAll(nodes(6), nil)
	w.useEveryService(w.child(root.Self, "agent"))
	w.sleep(time.Second)
	w.storeIsDown(true)
	w.onOldDisks(nodes(6), old, func() {
		cut := &pb.Cut{Roots: [][]byte{[]byte(root.ID)}, Actor: "operator", Reason: "leak", WaitMs: 200}
		insist(w, w.shard(root.ID), cut)
		if _, err := call(w, w.shard(root.ID), inspection(root)); err == nil {
			history.Violate(history.P4, "an old disk has given evidence for %s, whose carrier it lacks", root)
		}
		if insist(w, w.shard(root.ID), cut).Revocations[0].Acknowledged {
			history.Violate(history.P5, "an old disk has acknowledged the revoke of %s", root)
		}
	})
}

// rollBackInTurn has overlap put the first of a partition's machines back from a backup while another still runs.
// The others follow. The store is down, so nothing may clear the partition.
func (w *world) rollBackInTurn(overlap func(old []media)) {
	carrier, members := w.begin(), nodes(1, 2, 3)
	old := w.restartAll(members, nil)
	w.keepPaying(carrier)
	w.storeIsDown(true)
	facts, group := w.groups[w.paymentService().ID], w.paymentService().ID
	third, confirmed := w.node(3).clone(), w.statusOf(3).Commit
	w.groups[group] = &groupFacts{renewedAt: maps.Clone(facts.renewedAt)}
	check := func(id topology.NodeID) {
		if s := w.statusOf(id); !s.Suspect && s.Commit < confirmed {
			history.Violate(history.P3, "node %d trusts a log that lacks confirmed effects: %+v", id, s)
		}
	}
	overlap(old)
	check(3) // The restart of the other two makes it suspect again, whatever it is now.
	newest := append(w.restartAll(nodes(1, 2), old[:2]), third)
	w.network.heal()
	w.sleep(3 * time.Second)
	for _, id := range members {
		check(id)
		w.node(id).crash(false)
	}
	w.sleep(time.Second)
	w.groups[group] = facts
	w.restartAll(members, newest)
	w.storeIsDown(false)
}

// Node 2 has no leader, so it gives node 3 no entry. It only asks for votes.
func machinesAreRolledBackInTurn(w *world) {
	w.rollBackInTurn(func(old []media) {
		w.node(1).crash(false)
		w.restore(3, old[2])
		w.sleep(3 * time.Second)
	})
}

// Node 3 hears the leader's heartbeats, and none of its entries.
func leaderIsRolledBackLast(w *world) {
	w.rollBackInTurn(func(old []media) {
		w.restore(3, old[2])
		w.await(ms/8, timeout, func() bool { return w.statusOf(3).Leader != 0 })
		w.connect(nodes(1, 2))
	})
}

// Node 3 was cut off before the effects that the others forget.
func onlyALaggingMemberStaysUp(w *world) {
	carrier, restored := w.begin(), nodes(1, 2)
	old := w.restartAll(restored, nil)
	w.useEveryService(carrier)
	w.sleep(time.Second)
	w.connect(restored)
	w.keepPaying(carrier)
	w.storeIsDown(true)
	newest := append(w.restartAll(restored, old), w.node(3).clone())
	// With nobody to lead, there is no second history for the audit to judge.
	for _, id := range nodes(1, 2, 3) {
		w.node(id).process.Resign()
	}
	w.network.heal()
	if w.sleep(2 * time.Second); !w.statusOf(3).Suspect {
		history.Violate(history.P3, "node 3 trusts a log that lacks confirmed effects")
	}
	w.restartAll(nodes(1, 2, 3), newest)
	w.storeIsDown(false)
}

// For all that it knows, it is on old disks, whose nodes the check of another group is about to stop.
func idleGroupIsCleared(w *world) {
	w.sleep(3 * time.Second)
	w.storeIsDown(true)
	w.restartAll(everyNode, nil)
	w.sleep(10 * time.Second)
	before := len(w.objects.changes)
	w.storeIsDown(false)
	w.sleep(3 * time.Second)
	for _, c := range w.objects.changes[before:] {
		if strings.Contains(c.name, "/stream/") {
			history.Violate(history.Progress, "the newest disks would lack the empty batch %s", c.name)
		}
	}
}

// The second shard lacks no batch, and has its node to itself while the other nodes have stopped.
func idleGroupRunsOnOldDisks(w *world) {
	root := w.rootIn(0)
	w.sleep(time.Second)
	old := w.restartAll(nodes(6, 7), nil)
	w.archive(root)
	w.onOldDisks(nodes(6, 7), old, func() { w.sleep(time.Minute) })
	w.sleep(3 * time.Second)
}

// A repair would take new batches, which the newest disks lack.
func idleGroupOnOldDisksFindsALoss(w *world) {
	root := w.rootIn(0)
	w.sleep(time.Second)
	old := w.restartAll(nodes(6, 7), nil)
	w.archive(root)
	w.onOldDisks(nodes(6, 7), old, func() {
		first := w.layout.Shards[1].Name + "/stream/00000000/00000000001"
		w.objects.set("generation-1/"+first, nil, false)
		w.sleep(time.Minute)
	})
	w.sleep(3 * time.Second)
}

// An open permit is noted only when a batch is sealed, so a group that waits for the others must still seal one.
func changesWhileAnotherIsDown(w *world) {
	_, carrier := w.agent()
	w.sleep(time.Second)
	for _, id := range nodes(1, 2, 3) {
		w.node(id).crash(false)
	}
	old := w.restartAll(nodes(7), nil)
	w.sleep(time.Second)
	holder := w.history.Holder(w.history.Effect(carrier, mail, w.name("key")), w.name("holder"), "send")
	var permit uint64
	w.persist("a permit", func() bool {
		permit = w.admit(holder, habits{dies: true}).Permit // So it never gives its key up.
		return permit != 0
	})
	w.sleep(7 * time.Second)
	w.onOldDisks(nodes(7), old, func() {
		if w.sleep(2 * time.Second); !w.refusals[7] {
			history.Violate(history.P5, "a partition serves from a disk that lacks an open permit")
		}
	})
	for _, id := range nodes(1, 2, 3) {
		w.node(id).start()
	}
	w.persist("its end", func() bool { return w.settle(holder, sink.Op{Attempt: permit, Outcome: ident.Failed}) })
}

// A fence is noted only once its root has no open permit. Until then only an empty batch shows that a backup lacks it.
func fencesWhileAnotherIsDown(w *world) {
	root, carrier := w.agent()
	holder := w.history.Holder(w.history.Effect(carrier, mail, w.name("key")), w.name("holder"), "send")
	var permit uint64
	w.persist("a permit", func() bool {
		permit = w.admit(holder, habits{dies: true}).Permit
		return permit != 0
	})
	w.sleep(time.Second)
	for _, id := range nodes(1, 2, 3) {
		w.node(id).crash(false)
	}
	old := w.restartAll(nodes(7), nil)
	w.sleep(time.Second)
	w.persist(root, func() bool { return w.cut(root, 200) })
	w.sleep(7 * time.Second)
	w.onOldDisks(nodes(7), old, func() {
		if w.sleep(2 * time.Second); !w.refusals[7] {
			history.Violate(history.P5, "a partition serves from a disk that lacks a fence")
		}
	})
	for _, id := range nodes(1, 2, 3) {
		w.node(id).start()
	}
	w.persist("its end", func() bool { return w.settle(holder, sink.Op{Attempt: permit, Outcome: ident.Failed}) })
}

func allRestartWithoutTheStore(w *world) {
	root, carrier := w.agent()
	w.storeIsDown(true)
	w.restartAll(nodes(1, 2, 3, 6, 7), nil)
	w.keepPaying(carrier)
	w.persist(root, func() bool { return w.cut(root, 200) })
	for _, id := range nodes(2, 6, 7) {
		for _, g := range w.layout.Groups {
			_ = w.node(id).process.Vouch(g.ID) // It refuses for the groups of other nodes.
		}
	}
	w.persist(root, func() bool { return w.cut(root, 200) && root.Ended() })
	w.storeIsDown(false)
}

func membersRestartInTurn(w *world) {
	root, _ := w.agent()
	w.storeIsDown(true)
	for _, id := range nodes(1, 2, 3) {
		w.restartAll(nodes(id), nil)
		w.sleep(2 * time.Second)
	}
	w.persist(root, func() bool { return w.cut(root, 200) && root.Ended() })
	w.storeIsDown(false)
}
