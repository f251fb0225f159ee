package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestAcknowledgementScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"leader dies with an early acknowledgement", three, leaderDiesWithAnEarlyAcknowledgement},
		{"certificate is asked for while evidence cannot be stored", three, certificateWhileEvidenceIsNotStored},
		{"leader dies as a slow revoke ends", three, leaderDiesAsASlowRevokeEnds},
		{"leader dies before a release is stored", three, leaderDiesBeforeAReleaseIsStored},
		{"leader dies with holders named, and one is then cut", three, leaderDiesWithHoldersNamed},
		{"many roots are acknowledged ahead of their leaves", three, manyRootsAheadOfTheirLeaves},
		{"holder is cut just before a release names it", three, holderIsCutJustBeforeARelease},
		{"holder is cut just before the release of a slow revoke names it", three, holderIsCutJustBeforeASlowRelease},
	})
}

// acknowledgeWithoutDisk has the fence reach payments after a delay, when the first shard can commit nothing
// more. The shard then loses power, and comes back unable to reach that partition.
func (w *world) acknowledgeWithoutDisk(root *history.Root, delay time.Duration) {
	w.dropDetours()
	w.entrance = w.node(6)
	w.network.cut(delay, false, fromAuthority)
	w.cut(root, 0)
	w.sleep(delay - 10*ms)
	w.node(6).stalledUntil = w.now + 2*time.Second
	w.sleep(time.Second)
	w.watch(root)
	w.network.cut(9*time.Second, false, fromAuthority)
	w.node(6).crash(true)
	w.node(6).start()
	w.sleep(3 * time.Second)
	w.watch(root)
	w.cut(root, 100)
	w.certify(root)
	w.node(6).crash(true)
	w.node(6).start()
	w.sleep(time.Second)
	w.watch(root)
	w.entrance = nil
}

func leaderDiesWithAnEarlyAcknowledgement(w *world) {
	root, _ := w.agent()
	w.acknowledgeWithoutDisk(root, 50*ms)
	if w.counts["status: unconfirmed"] == 0 {
		history.Violate(history.Progress, "%s was not acknowledged with two commits", root)
	}
}

// The shard's disk stalls after the cut, for longer than a request waits for final evidence.
func certificateWhileEvidenceIsNotStored(w *world) {
	root, _ := w.agent()
	w.entrance = w.node(6)
	w.network.cut(50*ms, false, fromAuthority)
	w.cut(root, 0)
	w.sleep(40 * ms)
	w.node(6).stalledUntil = w.now + 3*time.Second
	w.sleep(500 * ms)
	w.watch(root)
	if !root.Ended() {
		history.Violate(history.Progress, "%s was not acknowledged with two commits", root)
	}
	w.certify(root)
	w.entrance = nil
}

func leaderDiesAsASlowRevokeEnds(w *world) {
	root, _ := w.agent()
	w.acknowledgeWithoutDisk(root, 2500*ms)
}

func leaderDiesBeforeAReleaseIsStored(w *world) {
	root, carrier := w.agent()
	w.rebind(w.rootIn(1), carrier)
	w.acknowledgeWithoutDisk(root, 50*ms)
}

func leaderDiesWithHoldersNamed(w *world) {
	root, carrier := w.agent()
	holder := w.rootIn(1)
	w.rebind(holder, carrier)
	w.launch(func() {
		w.sleep(500 * ms)
		w.cut(holder, 0)
	})
	w.acknowledgeWithoutDisk(root, 50*ms)
	if w.counts["status: unconfirmed"] == 0 {
		history.Violate(history.Progress, "%s was not acknowledged with two commits", root)
	}
}

// manyAgents returns more than a call carries leaves for, together with their fences.
func (w *world) manyAgents() (roots []*history.Root, carriers []*history.Carrier) {
	for range 12 {
		root, carrier := w.agent()
		roots, carriers = append(roots, root), append(carriers, carrier)
	}
	return roots, carriers
}

// One root has a rebound carrier, one an unknown outcome, and one an open permit.
func manyRootsAheadOfTheirLeaves(w *world) {
	roots, carriers := w.manyAgents()
	w.rebind(w.rootIn(1), carriers[0])
	w.send(7, carriers[1], mail, habits{upstream: ident.Unknown})
	w.send(7, carriers[2], mail, habits{dawdle: time.Second})
	w.sleep(50 * ms)
	w.entrance = w.node(6)
	w.delay(200*ms, 6, 1, 2, 3, 7)
	for _, root := range roots {
		w.launch(func() {
			w.cut(root, 600)
			w.certify(root)
		})
		w.sleep(5 * ms)
	}
	w.sleep(time.Second)
	w.entrance = nil
}

// The holder's cut is in the log, and not yet applied, when the leader submits the release and the acknowledgement.
func holderIsCutJustBeforeARelease(w *world) { cutHolderJustBeforeARelease(w, 0) }

// The revoke has dropped the holder that it named beside its fences.
func holderIsCutJustBeforeASlowRelease(w *world) { cutHolderJustBeforeARelease(w, 300*ms) }

func cutHolderJustBeforeARelease(w *world, slowBy time.Duration) {
	w.dropDetours()
	roots, carriers := w.manyAgents()
	last, holder := len(roots)-1, w.rootIn(0)
	w.rebind(holder, carriers[last])
	w.send(7, carriers[last], mail, habits{dawdle: 3 * time.Second})
	w.sleep(50 * ms)
	w.entrance = w.node(6)
	w.network.cut(200*ms+slowBy, false, fromAuthority)
	for _, root := range roots {
		w.cut(root, 0)
	}
	if slowBy > 0 {
		w.sleep(slowBy)
	}
	w.node(6).stalledUntil = w.now + 700*ms
	w.cut(holder, 0)
	w.watch(roots[last])
	w.rebind(w.rootIn(1), carriers[last])
	w.entrance = nil
}
