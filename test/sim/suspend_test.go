package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

const suspensionHeld = "a suspension took hold"

// pause does what the API does for a Suspend. It returns the suspension's number, or 0 if the shard gave none.
func (w *world) pause(root *history.Root, waitMs uint32) (number uint32, held bool) {
	acknowledged := w.history.Suspend(root)
	request := &pb.Suspend{Roots: [][]byte{[]byte(root.ID)}, Actor: "operator", RequestId: w.name("request")}
	reply, err := call(w, w.shard(root.ID), request)
	if expect(err, request); err != nil {
		return 0, false
	}
	state := reply.States[0]
	number = state.Revocation.Suspension.GetNumber()
	for _, partition := range state.Partitions {
		r := w.stepReached(root, state, partition, waitMs)
		if !r.GetApplied() || !r.Stopped || r.OpenPermits > 0 || r.Abandoned {
			return number, false
		}
	}
	if number != 0 {
		w.note(suspensionHeld)
		acknowledged(number)
	}
	return number, number != 0
}

// stepReached returns nil if the partition does not answer.
func (w *world) stepReached(root *history.Root, state *pb.SuspensionState, partition, waitMs uint32) *pb.StepReached {
	request := &pb.AwaitSteps{Steps: []*pb.SuspensionStep{{Root: []byte(root.ID), Step: state.Step}}, WaitMs: waitMs}
	reply, err := call(w, topology.GroupID(partition), request)
	if expect(err, request); err != nil {
		return nil
	}
	return reply.Roots[0]
}

// unpause returns the number of the suspension that stands afterwards, or 0.
func (w *world) unpause(root *history.Root, number uint32) uint32 {
	w.history.Resume(root, number)
	request := &pb.Resume{Roots: [][]byte{[]byte(root.ID)}, Numbers: []uint32{number}, Actor: "operator"}
	return insist(w, w.shard(root.ID), request).States[0].Revocation.Suspension.GetNumber()
}

// unpauseAll leaves no root suspended, so that the audit can demand progress of every live carrier.
func (w *world) unpauseAll() {
	w.heal()
	w.startResolvers()
	w.awaitClients()
	w.sleep(2 * time.Second) // A request whose caller has given up may still be applied.
	each(w, w.history.Roots, func(root *history.Root) {
		for number := w.unpause(root, 0); number != 0; {
			number = w.unpause(root, number)
		}
	})
}

func (w *world) mustPause(root *history.Root) (number uint32) {
	w.persist("a suspension", func() (held bool) {
		number, held = w.pause(root, 500)
		return held
	})
	return number
}

// tryEveryService leaves it to the history to judge what happens.
func (w *world) tryEveryService(carrier *history.Carrier) {
	for _, name := range carrier.Services {
		w.attempt(w.history.Effect(carrier, name, w.name("key")), "pay", habits{})
	}
}

func TestSuspensionScripts(t *testing.T) {
	t.Parallel()
	scripts := []script{
		{"payments race a suspension", three, paymentsRaceASuspension},
		{"holder sleeps through a suspension", three, holderSleepsThroughASuspension},
		{"permit is checked while suspended", three, permitIsCheckedWhileSuspended},
		{"suspension is late", three, suspensionIsLate},
		{"resume is late", three, resumeIsLate},
		{"another key suspends and resumes", three, anotherKeySuspendsAndResumes},
		{"resume is repeated at a new service", three, resumeIsRepeatedAtANewService},
		{"suspension is repeated after its end", three, suspensionIsRepeated},
		{"suspended root reaches for another service", three, suspendedRootReachesOut},
		{"carrier is rebound to a suspended root", three, carrierIsReboundToASuspendedRoot},
		{"rebound carrier has two roots to suspend", three, reboundCarrierIsSuspended},
		{"suspended parent names a rebound child", three, suspendedParentNamesAReboundChild},
		{"suspended root is revoked, and then resumed", three, suspendedRootIsRevoked},
		{"deposed leader has missed a resume", three, deposedLeaderMissesAResume},
		{"abandoned call lands late", three, abandonedCallLandsLate},
	}
	for i, s := range scripts {
		scripts[i].story = func(w *world) {
			s.story(w)
			w.unpauseAll()
		}
	}
	runScripts(t, scripts)
}

func (w *world) stormWithSuspensions() {
	w.spawn(func() {
		for w.await(10*ms, timeout, func() bool { return w.stormy }); w.stormy; {
			w.launch(w.pauseSome)
			w.sleep(w.between(20*ms, 400*ms))
		}
	})
	w.storm()
	w.unpauseAll()
}

// Each run is a random storm in which roots are also suspended, resumed and finished.
func TestSuspensionStormScripts(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			report := play(drawPlan(random), random, nil, (*world).stormWithSuspensions)
			if report.Failure != nil {
				t.Fatal(report.Failure)
			}
			if report.Counts[suspensionHeld] == 0 {
				t.Error("no suspension took hold")
			}
		})
	}
}

// pauseSome brings a carrier of its own if the storm has revoked the one that it draws.
func (w *world) pauseSome() {
	carrier := w.someCarrier()
	if !carrier.Live() {
		own := w.createRoot(w.name("root"), 0, w.plan.services)
		if children, _ := w.spawnChildren(own.Self, "agent"); children != nil {
			carrier = children[0]
		}
	}
	root := oneOf(w.random, carrier.Roots()...)
	for range 4 {
		w.launch(func() { w.useSome(carrier) })
	}
	var number uint32
	w.retry(func() (held bool) {
		number, held = w.pause(root, oneOf[uint32](w.random, 20, 500))
		return held
	})
	w.launch(func() { w.spawnSome(carrier) })
	w.useSome(carrier)
	if w.chance(0.1) {
		_ = w.finish(root) // The history judges the answer.
	}
	w.sleep(w.between(ms, 500*ms))
	w.unpause(root, number)
}

func paymentsRaceASuspension(w *world) {
	root, carrier := w.agent()
	for range 8 {
		paying := true
		w.launch(func() {
			for ; paying; w.sleep(w.between(ms/20, ms/4)) {
				w.send(7, carrier, payments, habits{})
			}
		})
		w.sleep(2 * ms)
		number := w.mustPause(root)
		w.sleep(2 * ms)
		paying = false
		w.sleep(20 * ms)
		w.unpause(root, number)
		w.useEveryService(carrier)
	}
}

func holderSleepsThroughASuspension(w *world) {
	root, carrier := w.agent()
	w.send(7, carrier, mail, habits{dawdle: time.Second})
	w.sleep(50 * ms)
	w.pause(root, 200)
	w.sleep(1500 * ms)
	w.mustPause(root)
	w.tryEveryService(carrier)
}

// The second check is of a permit that the partition has loaded from a checkpoint or its log.
func permitIsCheckedWhileSuspended(w *world) {
	root, carrier := w.agent()
	holder := w.history.Holder(w.history.Effect(carrier, mail, w.name("key")), w.name("holder"), "pay")
	holder.Voidable = true
	permit := w.admit(holder, habits{}).Permit
	w.pause(root, 100)
	for range 2 {
		w.persist("a check", func() bool {
			checked, err := w.operate(holder.Effect, sink.Op{Kind: sink.Check, Attempt: permit})
			if err == nil && checked.Status != sink.Stop {
				history.Violate(history.Paused,
					"the last check of a suspended root's permit got status %d", checked.Status)
			}
			return err == nil
		})
		w.restore(7, w.node(7).media)
		w.sleep(2 * time.Second)
	}
}

func suspensionIsLate(w *world) {
	root, carrier := w.agent()
	w.unpause(root, w.mustPause(root))
	w.useEveryService(carrier)
	w.network.cut(time.Second, true, fromAuthority)
	w.entrance = w.node(7)
	w.pause(root, 50)
	w.entrance = nil
	w.pay(7, carrier)
}

// The second suspension is made while the first still stands, and the third after the second has ended.
func resumeIsLate(w *world) {
	root, carrier := w.agent()
	first := w.mustPause(root)
	second := w.mustPause(root)
	if second == first {
		history.Violate(history.Paused, "two suspensions have the number %d, so one Resume would end both", first)
	}
	w.unpause(root, first)
	w.sleep(50 * ms)
	w.tryEveryService(carrier)
	w.unpause(root, second)
	w.mustPause(root)
	w.unpause(root, second)
	w.sleep(50 * ms)
	w.tryEveryService(carrier)
}

// The second key chooses the same request id, and then sends the first key's number as its own.
func anotherKeySuspendsAndResumes(w *world) {
	root, carrier := w.agent()
	shard, keys := w.shard(root.ID), [][]byte{[]byte(root.ID)}
	w.history.Suspend(root)
	numbers := map[string]uint32{}
	for _, key := range []string{"security", "billing"} {
		state := insist(w, shard, &pb.Suspend{Roots: keys, Actor: key, RequestId: "same"}).States[0]
		if state.Revocation.Suspension.GetSuspendedBy() != key {
			history.Violate(history.Paused, "%s was answered with the suspension %v", key, state.Revocation.Suspension)
		}
		numbers[key] = state.Revocation.Suspension.Number
	}
	w.blackout()
	for _, number := range []uint32{numbers["billing"], numbers["security"]} {
		request := &pb.Resume{Roots: keys, Numbers: []uint32{number}, Actor: "billing", Owner: "billing"}
		if left := insist(w, shard, request).States[0].Revocation.Suspension; left.GetSuspendedBy() != "security" {
			history.Violate(history.Paused, "another key's resume left %v of the suspensions of %s", left, root)
		}
	}
	w.sleep(time.Second)
	if w.attempt(w.history.Effect(carrier, payments, w.name("key")), "pay", habits{}) {
		history.Violate(history.Paused, "%s paid while a suspension stood", carrier)
	}
	w.unpause(root, numbers["security"])
	w.useEveryService(carrier)
}

// The manifest is empty until after the resume, so no partition hears of that.
func resumeIsRepeatedAtANewService(w *world) {
	root := w.rootIn(0)
	w.unpause(root, w.mustPause(root))
	w.useEveryService(w.child(root.Self, "late"))
	state := insist(w, w.shard(root.ID), &pb.Resume{Roots: [][]byte{[]byte(root.ID)}, Numbers: []uint32{0}}).States[0]
	for _, partition := range state.Partitions {
		w.persist("a resume", func() bool { return w.stepReached(root, state, partition, 500).GetApplied() })
	}
}

func deposedLeaderMissesAResume(w *world) {
	root, carrier := w.agent()
	number := w.mustPause(root)
	first, late := w.history.Effect(carrier, payments, "first"), w.history.Effect(carrier, payments, "late")
	w.behindLeaderOf(w.partitionOf(late), func() {
		w.unpause(root, number)
		w.persist(first, func() bool { return w.attempt(first, "pay", habits{}) })
	}, func() {
		answered := w.history.Commit(late, "pay")
		result, err := w.operate(late, sink.Op{Kind: sink.Commit, Payload: []byte("pay")})
		if answered(answerOf(result, err)); errors.Is(err, reason.Suspended) {
			history.Violate(history.Truthful, "%s was answered SUSPENDED after its root had run again", late)
		}
	})
}

func suspensionIsRepeated(w *world) {
	root, carrier := w.agent()
	w.history.Suspend(root)
	request := &pb.Suspend{Roots: [][]byte{[]byte(root.ID)}, RequestId: "once"}
	w.unpause(root, insist(w, w.shard(root.ID), request).States[0].Revocation.Suspension.GetNumber())
	insist(w, w.shard(root.ID), request)
	w.sleep(50 * ms)
	w.useEveryService(carrier)
}

// The manifests are empty, so no partition hears of the suspensions.
func suspendedRootReachesOut(w *world) {
	root := w.rootIn(0)
	w.mustPause(root)
	if children, _ := w.spawnChildren(root.Self, "late"); children != nil {
		w.tryEveryService(children[0])
	}
	_, carrier := w.agent()
	adopter := w.rootIn(1)
	w.mustPause(adopter)
	w.rebind(adopter, carrier)
	w.sleep(100 * ms)
	w.tryEveryService(carrier)
}

// It runs on, and spawns, while either root is not suspended.
func reboundCarrierIsSuspended(w *world) {
	first, carrier := w.agent()
	second := w.rootIn(1)
	w.rebind(second, carrier)
	number := w.mustPause(second)
	w.useEveryService(carrier)
	w.child(carrier, "under the first")
	w.mustPause(first)
	w.mustWithhold(first.Self, "agent")
	w.tryEveryService(carrier)
	w.unpause(second, number)
	w.useEveryService(carrier)
	w.mustPause(second)
	w.revoke(first)
	w.sleep(100 * ms)
	e := w.history.Effect(carrier, mail, w.name("key"))
	if checked, _ := w.operate(e, sink.Op{Kind: sink.Check}); checked.Status != sink.Stop {
		history.Violate(history.P6, "%s is only suspended, and its check got status %d", carrier, checked.Status)
	}
	w.attempt(e, "pay", habits{})
}

func carrierIsReboundToASuspendedRoot(w *world) {
	_, carrier := w.agent()
	to := w.rootIn(1)
	w.mustPause(to)
	if w.rebind(to, carrier)[0] == nil {
		history.Violate(history.Paused, "the suspended %s has adopted %s", to, carrier)
	}
}

func (w *world) mustWithhold(parent *history.Carrier, name string) {
	if spared, _ := w.spawnChildren(parent, name); spared != nil {
		history.Violate(history.Paused, "the powerless %s got the token of the rebound %s", parent, spared[0])
	}
}

// The child is born under the parent's second root, and rebound to a third. The first root's revoke
// must not wait for the second to be resumed.
func suspendedParentNamesAReboundChild(w *world) {
	first, parent := w.agent()
	second := w.rootIn(1)
	w.rebind(second, parent)
	w.rebind(w.rootIn(0), w.child(parent, "worker"))
	w.mustPause(first)
	w.child(parent, "worker")
	w.mustPause(second)
	w.mustWithhold(parent, "worker")
	w.persist(first, func() bool { return w.cut(first, 500) && first.Ended() })
	w.mustWithhold(parent, "worker")
}

func suspendedRootIsRevoked(w *world) {
	root, carrier := w.agent()
	number := w.mustPause(root)
	if err := w.finish(root); !errors.Is(err, reason.Suspended) {
		history.Violate(history.Paused, "the suspended %s was finished: %v", root, err)
	}
	w.revoke(root)
	w.replay(w.history.Effects[0])
	e := w.history.Effect(carrier, payments, w.name("key"))
	w.attempt(e, "pay", habits{})
	w.replay(e)
	w.unpause(root, number)
	w.tryEveryService(carrier)
}

func abandonedCallLandsLate(w *world) {
	root, carrier := w.agent()
	holder := w.history.Holder(w.history.Effect(carrier, mail, w.name("key")), w.name("holder"), "pay")
	permit := w.admit(holder, habits{}).Permit
	w.settle(holder, byPerson(sink.Op{Attempt: permit, Outcome: ident.Abandoned}))
	w.pause(root, 200)
	w.sleep(ms)
	w.history.Act(holder)
}
