package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

var (
	three = []uint64{1, 2, 3}
	five  = []uint64{1, 2, 3, 4, 5}
)

func TestRestartScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"deposed leader is acknowledged", three, deposedLeaderIsAcknowledged},
		{"heartbeat commits an old tail", three, heartbeatCommitsAnOldTail},
		{"acknowledgement outlives its disk", three, acknowledgementOutlivesItsDisk},
		{"best log heard then vanishes", three, bestLogVanishes},
		{"forgotten acknowledgement among five", five, forgottenAcknowledgement},
		{"old disk names old members", three, oldDiskNamesOldMembers},
		{"moved replica restarts behind", three, movedReplicaRestartsBehind},
		{"only a learner has the last entry", three, onlyALearnerHasTheLastEntry},
		{"read waits while the group shrinks", []uint64{1}, readWaitsWhileTheGroupShrinks},
	})
}

// Node 3 helps node 2 to a new term, forgets that, and then meets node 1, which still believes that it leads.
func deposedLeaderIsAcknowledged(w *world) {
	carrier := w.begin()
	old := w.node(3).clone()
	w.connect(nodes(2, 3))
	w.node(1).process.pause(4 * time.Second)
	wakes := w.now + 4*time.Second
	w.soon(w.leads(2, 3))
	w.sleep(100 * ms)
	w.pay(2, carrier)
	w.node(3).crash(true)
	w.sleep(wakes - w.now)
	w.connect(nodes(1, 3), nodes(2, 3))
	w.restore(3, old)
	w.soon(w.joined(3))
	w.connect(nodes(1, 3))
	w.pay(1, carrier)
	w.sleep(500 * ms)
}

// Node 1 comes back with entries that were overwritten, under a leader that counts on their replacements.
func heartbeatCommitsAnOldTail(w *world) {
	carrier := w.begin()
	w.connect(nodes(2, 3))
	for range 6 {
		w.pay(1, carrier)
	}
	old := w.node(1).clone()
	w.soon(w.leads(2, 3))
	w.connect(nodes(1, 2, 3))
	w.sleep(100 * ms)
	w.pay(2, carrier)
	w.sleep(300 * ms)
	w.restore(1, old)
	w.sleep(time.Second)
}

// Node 1 acknowledges the entry that replaces its tail, and gets that tail back. The
// acknowledgement arrives after its next poll, so the leader's answer could not mention it.
func acknowledgementOutlivesItsDisk(w *world) {
	carrier := w.begin()
	start := w.now
	w.connect(nodes(2, 3))
	w.delay(1500*ms, 2, 1)
	w.delay(1500*ms, 3, 1)
	w.pay(1, carrier)
	old := w.node(1).clone()
	w.soon(w.leads(2, 3))
	w.connect(nodes(2, 3))
	w.sleep(100 * ms)
	w.pay(2, carrier)
	w.sleep(start + 1490*ms - w.now)
	w.delay(500*ms, 1, 2, 3)
	w.sleep(100 * ms)
	w.connect(nodes(1, 2, 3))
	w.restore(1, old)
	w.soon(w.joined(1))
	w.network.cut(forever, false, func(from, _ topology.NodeID) bool { return from == 1 })
	w.sleep(time.Second)
}

// Nodes 2 and 3 hear of an entry that only node 1 has, and then node 1 loses it.
func bestLogVanishes(w *world) {
	carrier := w.begin()
	old := w.node(1).clone()
	w.node(2).crash(true)
	w.node(3).crash(true)
	w.pay(1, carrier)
	w.node(1).process.Resign()
	w.sleep(1500 * ms)
	w.node(2).start()
	w.node(3).start()
	w.soon(w.joined(2, 3))
	w.restore(1, old)
}

// Node 3 acknowledges an entry, forgets it, and polls a majority that has not seen it.
func forgottenAcknowledgement(w *world) {
	carrier := w.begin()
	old := w.node(3).clone()
	w.connect(nodes(1, 3))
	w.pay(1, carrier)
	w.connect(nodes(2, 3), nodes(3, 4, 5))
	w.restore(3, old)
	w.await(ms, 100*ms, w.joined(3))
	w.connect(nodes(1, 2), nodes(3, 4, 5))
	w.soon(w.leads(3, 4, 5))
	w.sleep(100 * ms)
	w.pay(4, carrier)
	w.sleep(500 * ms)
}

// The group moves from 1, 2, 3 to 3, 4, 5, and node 2 misses the end of that. Node 3 then forgets it all.
func oldDiskNamesOldMembers(w *world) {
	carrier := w.begin()
	old := w.node(3).clone()
	w.move(w.paymentService(), 1, 4)
	w.awaitClients()
	w.awaitReplicas()
	w.move(w.paymentService(), 2, 5)
	w.soon(w.joined(5))
	w.connect(nodes(1, 3, 4, 5))
	w.soon(func() bool { return slices.Equal(w.statusOf(4).Voters, nodes(3, 4, 5)) })
	w.pay(4, carrier)
	w.connect(nodes(1, 2, 3), nodes(4, 5))
	w.network.cut(forever, false, func(from, to topology.NodeID) bool { return from == 6 && to == 3 })
	w.restore(3, old)
	w.soon(w.leads(2, 3))
	w.sleep(500 * ms)
	w.pay(2, carrier)
	w.sleep(500 * ms)
}

// A replica that has been moved away must delete itself, although its log is under its floor.
func movedReplicaRestartsBehind(w *world) {
	carrier := w.begin()
	w.move(w.paymentService(), 3, 4)
	w.soon(w.joined(4))
	w.node(3).crash(true)
	w.sleep(time.Second)
	w.pay(1, carrier)
}

// The leader sends an entry before its own sync, to a learner alone, and then every voter loses power.
func onlyALearnerHasTheLastEntry(w *world) {
	carrier := w.begin()
	w.move(w.paymentService(), 3, 4)
	w.soon(func() bool { return len(w.statusOf(1).Learners) > 0 })
	w.connect(nodes(1, 4))
	w.node(1).stalledUntil = w.now + 300*ms
	for range 12 {
		w.pay(1, carrier)
	}
	w.blackout()
}

// A shard's only replica moves while renewals keep a read in flight.
func readWaitsWhileTheGroupShrinks(w *world) {
	root, _ := w.agent()
	reading := true
	for range 3 {
		w.launch(func() {
			for reading {
				w.certify(root)
			}
		})
	}
	w.move(w.layout.Shards[0], 6, 5)
	w.sleep(time.Second)
	reading = false
}
