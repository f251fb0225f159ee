package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestStopScripts(t *testing.T) {
	t.Parallel()
	withStops := func(s script) plan {
		p := s.plan()
		p.stops = true
		return p
	}
	runScriptsOn(t, withStops, []script{
		{"a parent that is stopped under two roots names a rebound child", three, stoppedParentNamesAReboundChild},
		{"a step's other root has stopped it, and not yet let go", three, holderHasStoppedAStep},
		{"a holder has stopped a carrier, and its home has not heard", three, holderStopsFirst(1)},
		{"a holder in a carrier's home shard has stopped it", three, holderStopsFirst(0)},
		{"a step is born after a holder has stopped its parent", three, stepOfAStoppedParent},
		{"an unshared parent is stopped and names a rebound child", three, unsharedParentNamesAReboundChild},
		{"a stopped family tries everything", three, stoppedFamilyTriesEverything},
		{"a family that two roots share is stopped", three, sharedFamilyIsStopped},
		{"only a shared carrier's home is asked to stop it", three, onlyHomeIsAsked},
		{"only the home of a carrier whose birth root has ended is asked", three, onlyAnEndedHomeIsAsked},
		{"the first order to a carrier's holder is lost", three, firstOrderIsLost},
		{"a grandchild moves without its parent", three, grandchildMovesWithoutItsParent},
		{"a descendant that was born elsewhere comes to a stop's root", three, descendantComesBack},
		{"a shared carrier finishes", three, sharedCarrierFinishes},
		{"a root is revoked after the holder that its stop named", three, holderEndsAfterAStop},
		{"a wider stop follows the end of the holder that the first named", three, widerStopAfterAHolderEnds},
		{"a root is revoked while the holder that its stop named drains", three, holderDrainsAfterAStop},
	})
}

func (w *world) stopToTheEnd(root *history.Root, c *history.Carrier) {
	var cut *history.Root
	w.persist(c, func() bool {
		cut, _ = w.stopUnder(root, c)
		return cut != nil
	})
	w.persist(cut, func() bool { return cut.Ended() || w.watch(cut) })
	w.certify(cut)
}

func stoppedFamilyTriesEverything(w *world) {
	root, top := w.agent()
	parent := w.child(top, "worker")
	child := w.child(parent, "worker")
	w.stopToTheEnd(root, parent)
	w.pay(7, parent)
	w.pay(7, child)
	w.finishSome(parent)
	for _, name := range []string{"worker", "latecomer"} {
		_, _ = w.spawnChildren(parent, name) // The history judges the answer.
	}
	w.mustNotList(root, "latecomer")
	w.rebind(w.rootIn(1), child)
	w.pay(7, child)
	w.useEveryService(top)
	w.stopToTheEnd(root, top)
	w.revoke(root)
}

func (w *world) mustNotList(root *history.Root, name string) {
	detail := insist(w, w.shard(root.ID), &pb.Inspect{Root: reference(root), Manifest: true})
	for _, c := range authority.Carriers(detail) {
		if c.Name == name {
			history.Violate(history.P4, "%s has taken in %s after it had stopped that carrier's parent", root, c.Id)
		}
	}
}

func stepOfAStoppedParent(w *world) {
	first, parent := w.agent()
	second := w.rootIn(1)
	w.rebind(second, parent)
	w.dawdleUnderOtherRoot(parent, first)
	w.stopUnder(second, parent)
	_, _ = w.spawnChildren(parent, "step2") // The history judges the answer.
	w.stopUnder(first, parent)
	w.mustNotList(second, "step2")
}

func unsharedParentNamesAReboundChild(w *world) {
	root, parent := w.agent()
	w.rebind(w.rootIn(1), w.child(parent, "worker"))
	w.stopToTheEnd(root, parent)
	w.mustWithhold(parent, "worker")
}

func sharedFamilyIsStopped(w *world) {
	first, parent := w.agent()
	second := w.rootIn(1)
	child, step := w.child(parent, "worker"), w.child(parent, "step2")
	w.rebind(second, parent)
	w.rebind(second, child)
	w.stopToTheEnd(first, parent)
	w.stopToTheEnd(second, parent)
	w.pay(7, parent)
	w.pay(7, step)
	w.pay(7, child)
}

func grandchildMovesWithoutItsParent(w *world) {
	first, top := w.agent()
	second, parent := w.rootIn(1), w.child(top, "parent")
	early, late, spared := w.child(parent, "worker"), w.child(parent, "latecomer"), w.child(top, "worker")
	w.rebind(second, early)
	w.rebind(second, top)
	w.rebind(w.rootIn(0), late)
	w.rebind(w.rootIn(0), spared)
	w.stopToTheEnd(first, top)
	w.stopToTheEnd(second, top)
	w.pay(7, early)
	w.rebind(second, late)
	w.mustNotList(second, "latecomer")
	w.useEveryService(spared)
}

func descendantComesBack(w *world) {
	first, top := w.agent()
	second, agent := w.rootIn(1), w.child(top, "agent")
	w.rebind(second, agent)
	descendant := w.child(w.child(agent, "parent"), "worker")
	w.rebind(first, descendant)
	w.revoke(second)
	w.stopToTheEnd(first, top)
	w.pay(7, descendant)
}

// The home shard hears that the holder is live before it repeats the order.
func firstOrderIsLost(w *world) {
	first, carrier := w.agent()
	w.rebind(w.rootIn(1), carrier)
	leadsAShard := func(id topology.NodeID) bool {
		return slices.ContainsFunc(w.layout.Shards, func(shard *topology.Group) bool {
			return w.node(shard.Members[0]).status(shard.ID).Leader == id
		})
	}
	w.dropDetours()
	w.network.cut(100*ms, false, func(from, to topology.NodeID) bool {
		return from != to && leadsAShard(from) && leadsAShard(to)
	})
	w.stopToTheEnd(first, carrier)
	w.pay(7, carrier)
}

// No release is due under a birth root whose revoke is over, so nothing but the order itself can reach the holder.
func onlyAnEndedHomeIsAsked(w *world) {
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.rebind(second, carrier)
	w.revoke(first)
	w.stopToTheEnd(first, carrier)
	w.sleep(3 * time.Second)
	if detail := insist(w, w.shard(second.ID), &pb.Inspect{Root: reference(second)}); len(detail.Stops) == 0 {
		history.Violate(history.P5, "the stop of %s has not reached %s", carrier, second)
	}
}

func onlyHomeIsAsked(w *world) {
	first, carrier := w.agent()
	w.rebind(w.rootIn(1), carrier)
	w.dawdleUnderOtherRoot(carrier, first)
	w.stopToTheEnd(first, carrier)
	w.pay(7, carrier)
}

func sharedCarrierFinishes(w *world) {
	_, carrier := w.agent()
	second := w.rootIn(1)
	w.rebind(second, carrier)
	w.finishSome(carrier)
	w.revoke(second)
}

// letAChildGo stops the middle one of three generations, whose child has been rebound.
func (w *world) letAChildGo(to *history.Root) (root *history.Root, top, child *history.Carrier) {
	root, top = w.agent()
	parent := w.child(top, "parent")
	child = w.child(parent, "worker")
	w.rebind(to, child)
	w.stopToTheEnd(root, parent)
	return root, top, child
}

func holderEndsAfterAStop(w *world) {
	second := w.rootIn(1)
	first, _, _ := w.letAChildGo(second)
	w.revoke(second)
	w.sleep(ms)
	w.revoke(first)
}

func widerStopAfterAHolderEnds(w *world) {
	second := w.rootIn(1)
	first, top, child := w.letAChildGo(second)
	w.rebind(w.rootIn(0), child)
	w.revoke(second)
	w.sleep(ms)
	w.stopToTheEnd(first, top)
}

// The provisional certificate commits evidence while the home shard has only the stop's answer.
func holderDrainsAfterAStop(w *world) {
	second := w.rootIn(1)
	first, _, child := w.letAChildGo(second)
	w.send(7, child, mail, habits{dawdle: 3 * time.Second})
	w.sleep(50 * ms)
	w.cut(second, 20)
	w.sleep(ms)
	w.cut(first, 200)
	w.certify(first)
}

func stoppedParentNamesAReboundChild(w *world) {
	first, parent := w.agent()
	second := w.rootIn(1)
	w.rebind(w.rootIn(0), w.child(parent, "worker"))
	w.rebind(second, parent)
	w.revokeSome(first)
	// The permit keeps the second root from releasing the parent.
	w.send(7, parent, mail, habits{dawdle: 3 * time.Second})
	w.sleep(50 * ms)
	w.stopUnder(first, parent)
	w.stopUnder(second, parent)
	w.mustWithhold(parent, "worker")
}

// stepBornElsewhere makes a step below top. It is born under its parent's second root, since the first is suspended,
// and the first adopts it.
func (w *world) stepBornElsewhere(first *history.Root, top *history.Carrier) (*history.Root, *history.Carrier) {
	second, workflow := w.rootIn(1), w.child(top, "workflow")
	w.rebind(second, workflow)
	number := w.mustPause(first)
	step := w.child(workflow, "step2")
	w.unpause(first, number)
	return second, step
}

func holderHasStoppedAStep(w *world) {
	first, top := w.agent()
	second, step := w.stepBornElsewhere(first, top)
	w.dawdleUnderOtherRoot(step, second)
	w.stopUnder(first, top)
	w.revokeSome(second)
}

// The API asks a carrier's home first, but the shards do not rely on that.
func holderStopsFirst(shard int) func(*world) {
	return func(w *world) {
		first, carrier := w.agent()
		second := w.rootIn(shard)
		w.rebind(second, carrier)
		w.dawdleUnderOtherRoot(carrier, first)
		w.stopUnder(second, carrier)
		w.revokeSome(first)
		// The history cannot tell, since for all it knows the stop reached the first root too.
		request := &pb.Await{Roots: []*apiv1.RootEpoch{reference(first)}}
		if status := insist(w, w.shard(first.ID), request).Revocations[0]; status.Rebound > 0 {
			history.Violate(history.P4, "%s is called rebound to a root that had stopped it: %v", carrier, status)
		}
	}
}

// dawdleUnderOtherRoot opens a slow permit, which keeps the carrier's other root from releasing it.
func (w *world) dawdleUnderOtherRoot(carrier *history.Carrier, spared *history.Root) {
	number := w.mustPause(spared)
	w.send(7, carrier, mail, habits{dawdle: 3 * time.Second})
	w.sleep(50 * ms)
	w.unpause(spared, number)
}
