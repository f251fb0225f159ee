package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestFenceScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"holder sleeps through a revoke", three, holderSleepsThroughARevoke},
		{"holder sleeps through two revokes", three, holderSleepsThroughTwoRevokes},
		{"holder sleeps under its birth root", three, holderSleepsUnderItsBirthRoot},
		{"revoked parent names a rebound child", three, revokedParentNamesAReboundChild},
		{"rebind lands after its release", three, rebindLandsAfterItsRelease},
		{"rebind lands while a revoke is pending", three, rebindLandsDuringARevoke},
		{"grant is late and a fence is not", three, grantIsLate},
		{"rebind lands between a fence and its release", three, rebindLandsBeforeTheRelease},
		{"rebound parent repeats itself", three, reboundParentRepeatsItself},
		{"grant and fence arrive together", three, grantAndFenceArriveTogether},
		{"rebind comes after the cut", three, rebindComesAfterTheCut},
		{"rebind is repeated after its roots are gone", three, rebindIsRepeated},
		{"rebind is repeated while a revoke is pending", three, rebindIsRepeatedAfterItsRelease},
		{"sink is paused for twenty seconds", three, sinkIsPaused},
		{"authority is out of reach", three, authorityIsOutOfReach},
	})
}

// fromAuthority picks the links from the first shard to the payments partition.
func fromAuthority(from, to topology.NodeID) bool { return from == 6 && to <= 3 }

func (w *world) revoke(root *history.Root) {
	w.cut(root, 200)
	w.certify(root)
}

func holderSleepsThroughARevoke(w *world) {
	root, carrier := w.agent()
	w.send(7, carrier, mail, habits{dawdle: time.Second})
	w.sleep(50 * ms)
	w.revoke(root)
	w.sleep(time.Second)
}

// The permit is under the second root. The first must not call the carrier stopped.
func holderSleepsThroughTwoRevokes(w *world) {
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.rebind(second, carrier)
	w.sleep(100 * ms)
	w.send(7, carrier, mail, habits{dawdle: 2 * time.Second})
	w.sleep(50 * ms)
	w.revoke(second)
	w.revoke(first)
	w.sleep(2 * time.Second)
}

// The permit is under the first root, which is cut. The second must not say that the first holds the carrier.
func holderSleepsUnderItsBirthRoot(w *world) {
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.send(7, carrier, mail, habits{dawdle: 2 * time.Second})
	w.sleep(50 * ms)
	w.rebind(second, carrier)
	w.revoke(first)
	w.revoke(second)
	w.sleep(2 * time.Second)
}

func revokedParentNamesAReboundChild(w *world) {
	first, parent := w.agent()
	w.rebind(w.rootIn(1), w.child(parent, "worker"))
	w.revoke(first)
	w.sleep(ms)
	_, _ = w.spawnChildren(parent, "worker") // The history judges the answer.
}

// The new root adopts the carrier and is revoked, all before the home shard hears of the adoption.
func rebindLandsAfterItsRelease(w *world) {
	_, carrier := w.agent()
	second := w.rootIn(1)
	w.entrance = w.node(6)
	w.delay(200*ms, 7, 6)
	w.launch(func() { w.rebind(second, carrier) })
	w.sleep(30 * ms)
	w.network.heal()
	w.revoke(second)
	w.sleep(300 * ms)
	w.entrance = nil
}

// Likewise, but another carrier's permit keeps the revoke from being final, so only the release refuses the rebind.
func rebindLandsDuringARevoke(w *world) {
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.send(7, w.child(second.Self, "other"), mail, habits{dawdle: 2 * time.Second})
	w.sleep(50 * ms)
	w.entrance = w.node(6)
	w.delay(200*ms, 7, 6)
	w.launch(func() { w.rebind(second, carrier) })
	w.sleep(30 * ms)
	w.network.heal()
	w.cut(second, 500)
	w.entrance = nil
	w.rebind(second, carrier)
	w.revoke(first)
	w.pay(7, carrier)
	w.sleep(2 * time.Second)
}

// The carrier's one root is fenced by the second shard, while the first cannot deliver the next grant.
func grantIsLate(w *world) {
	w.dropDetours()
	first, carrier := w.agent()
	second, third := w.rootIn(1), w.rootIn(1)
	w.rebind(second, carrier)
	w.revoke(first)
	w.entrance = w.node(7)
	w.delay(4*time.Second, 6, 1, 2, 3)
	w.rebind(third, carrier)
	w.revoke(second)
	w.pay(7, carrier)
	w.entrance = nil
}

// The payments partition has fenced both roots, while a permit at mail keeps the carrier open to a third.
func rebindLandsBeforeTheRelease(w *world) {
	first, carrier := w.agent()
	second, third := w.rootIn(1), w.rootIn(1)
	w.rebind(second, carrier)
	w.revoke(first)
	w.send(7, carrier, mail, habits{dawdle: 2 * time.Second})
	w.sleep(50 * ms)
	w.revoke(second)
	w.pay(7, carrier)
	w.rebind(third, carrier)
}

func reboundParentRepeatsItself(w *world) {
	_, parent := w.agent()
	second := w.rootIn(1)
	w.rebind(second, parent)
	w.child(parent, "worker")
	w.revoke(second)
	w.child(parent, "worker")
}

func grantAndFenceArriveTogether(w *world) {
	w.dropDetours()
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.network.cut(800*ms, false, fromAuthority)
	w.entrance = w.node(7)
	w.launch(func() { w.rebind(second, carrier) })
	w.sleep(50 * ms)
	w.cut(first, 0)
	w.sleep(700 * ms)
	for range 150 {
		w.send(7, carrier, payments, habits{})
		w.sleep(4 * ms)
	}
}

func rebindComesAfterTheCut(w *world) {
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.revoke(first)
	w.rebind(second, carrier)
	w.pay(7, carrier)
}

func rebindIsRepeated(w *world) {
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.rebind(second, carrier)
	w.rebind(first, carrier)
	for _, root := range []*history.Root{second, first} {
		w.revoke(root)
		w.rebind(second, carrier)
		w.rebind(first, carrier)
		w.pay(7, carrier)
	}
	w.rebind(w.rootIn(1), carrier)
}

// The second root has let the carrier go, and another carrier's permit keeps its revoke from being final.
func rebindIsRepeatedAfterItsRelease(w *world) {
	first, carrier := w.agent()
	second, other := w.agent()
	w.rebind(second, carrier)
	w.send(7, other, mail, habits{dawdle: 2 * time.Second})
	w.sleep(50 * ms)
	w.cut(second, 500)
	w.rebind(second, carrier)
	w.pay(7, carrier)
	w.revoke(first)
	w.pay(7, carrier)
	w.sleep(2 * time.Second)
}

// The leader takes an effect, and wakes long after the acknowledgement.
func sinkIsPaused(w *world) {
	root, carrier := w.agent()
	leader := w.groups[w.paymentService().ID].leader
	w.send(leader.node.id, carrier, payments, habits{})
	w.sleep(w.plan.latency + w.jitter())
	leader.pause(20 * time.Second)
	w.entrance = w.node(6)
	w.persist(root, func() bool { return w.cut(root, 500) && root.Ended() })
	w.certify(root)
	w.send(leader.node.id, carrier, payments, habits{})
	w.sleep(20 * time.Second)
}

// The root is cut, and no word of it reaches the sink for two leases.
func authorityIsOutOfReach(w *world) {
	w.dropDetours()
	root, carrier := w.agent()
	w.network.cut(2*w.plan.lease, false, fromAuthority)
	w.entrance = w.node(6)
	w.cut(root, 0)
	for range 30 {
		w.pay(1, carrier)
		w.sleep(w.plan.lease / 20)
	}
}
