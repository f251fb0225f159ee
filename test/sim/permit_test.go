package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestPermitScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"request lands just within the declared time", three, requestLandsLate},
		{"a steady clock jumps within the declared time", three, clockJumpsOverARequest},
		{"holder is paused for longer than the declared time", three, holderOutsleepsTheDeclaredTime},
		{"person fails the attempt of a live holder", three, personFailsALiveHolder(false)},
		{"person fails it just after a change of leader", three, personFailsALiveHolder(true)},
		{"key is sent again until it is processed", three, keyIsSentAgain},
		{"key goes to another payload, and no client learns of it", three, anotherPayloadWinsUnseen},
		{"holder asks for its permit again after the fence", three, admissionIsRepeatedAfterTheFence},
		{"settlement is repeated once its key has another permit", three, settlementMeetsTheNextPermit},
		{"fence meets a root whose permits have closed out of order", three, fenceMeetsTheLastOfManyPermits},
	})
}

func TestDeposedSinkScripts(t *testing.T) {
	t.Parallel()
	replicatedMail := func(s script) plan {
		p := s.plan()
		p.partitions[mail] = [][]uint64{s.sinks}
		return p
	}
	runScriptsOn(t, replicatedMail, []script{
		{"deposed leader is asked about a key that it thinks open", three, deposedLeaderHasAnOpenPermit},
	})
}

func deposedLeaderHasAnOpenPermit(w *world) {
	_, carrier := w.agent()
	e := w.history.Effect(carrier, mail, "again")
	first, next := w.history.Holder(e, w.name("holder"), "pay"), w.history.Holder(e, w.name("holder"), "pay")
	settle := sink.Op{Attempt: w.admit(first, habits{}).Permit, Outcome: w.act(first, habits{})}
	w.behindLeaderOf(w.partitionOf(e), func() {
		w.persist(e, func() bool { return w.settle(first, settle) })
	}, func() {
		if reason.Of(w.askAs(next, sink.Admit, w.history.Admit(next)).Err) == reason.InProgress {
			history.Violate(history.P7, "%s is said to be in progress after its receipt", e)
		}
	})
}

func settlementMeetsTheNextPermit(w *world) {
	_, carrier := w.agent()
	e := w.history.Effect(carrier, mail, "again")
	first, next := w.history.Holder(e, w.name("holder"), "pay"), w.history.Holder(e, w.name("holder"), "pay")
	failure := sink.Op{Attempt: w.admit(first, habits{}).Permit, Outcome: ident.Failed}
	w.settle(first, failure)
	permit := w.admit(next, habits{}).Permit
	w.settle(first, failure)
	w.settle(next, sink.Op{Attempt: permit, Outcome: w.act(next, habits{})})
}

// There are enough permits for the indexes to grow, and to move some when others leave.
func fenceMeetsTheLastOfManyPermits(w *world) {
	root, carrier := w.agent()
	var ends []func()
	for range 64 {
		holder := w.history.Holder(w.history.Effect(carrier, mail, w.name("key")), w.name("holder"), "pay")
		permit := w.admit(holder, habits{}).Permit
		ends = append(ends, func() {
			w.admit(holder, habits{})
			w.settle(holder, sink.Op{Attempt: permit, Outcome: w.act(holder, habits{})})
		})
	}
	const last = 20
	for i, end := range ends {
		if i != last {
			end()
		}
	}
	w.cut(root, 100)
	w.sleep(200 * ms)
	ends[last]()
	w.certify(root)
}

// The holder's first answer was lost. The second must not tell it to act if a check has already said to stop.
func admissionIsRepeatedAfterTheFence(w *world) {
	root, carrier := w.agent()
	holder := w.history.Holder(w.history.Effect(carrier, mail, "late"), w.name("holder"), "pay")
	permit := w.admit(holder, habits{}).Permit
	w.cut(root, 100)
	checked, _ := w.operate(holder.Effect, sink.Op{Kind: sink.Check, Attempt: permit})
	stopped := checked.Status == sink.Stop || checked.Status == sink.Fenced
	if again := w.admit(holder, habits{}); stopped && again.Proceed {
		history.Violate(history.Truthful, "%s may proceed behind a fence", holder.Effect)
	}
	w.settle(holder, sink.Op{Attempt: permit, Outcome: ident.Failed})
}

func requestLandsLate(w *world) {
	root, carrier := w.agent()
	w.send(7, carrier, mail, habits{upstream: ident.Open, landsAfter: finishedWithin})
	w.sleep(20 * ms)
	w.cut(root, 1000)
	w.certify(root)
	w.sleep(time.Second)
}

func clockJumpsOverARequest(w *world) {
	root, carrier := w.agent()
	w.send(7, carrier, mail, habits{upstream: ident.Open, landsAfter: finishedWithin})
	w.sleep(70 * ms)
	w.jumpSteadyClock(w.node(7).process, w.between(finishedWithin/3, 2*finishedWithin))
	w.cut(root, 1000)
	w.certify(root)
	w.sleep(time.Second)
}

func holderOutsleepsTheDeclaredTime(w *world) {
	root, carrier := w.agent()
	w.send(7, carrier, mail, habits{dawdle: 5 * finishedWithin})
	w.sleep(20 * ms)
	w.cut(root, 1000)
	w.sleep(5 * finishedWithin)
}

// The permit is old by then, so only the holder's checks, or the leader's being new, say that it is alive.
func personFailsALiveHolder(newLeader bool) func(*world) {
	return func(w *world) {
		_, carrier := w.agent()
		w.send(7, carrier, mail, habits{dawdle: 12 * time.Second, pulses: true})
		w.sleep(8 * time.Second)
		holder, permit := w.firstPermit()
		if newLeader {
			w.node(7).crash(false)
			w.node(7).start()
		}
		w.persist("a person's settlement", func() bool {
			answered := w.history.Settle(holder, ident.Failed)
			answer := answerOf(w.operate(holder.Effect, byPerson(sink.Op{Attempt: permit, Outcome: ident.Failed})))
			answered(answer)
			return answer.Err == nil
		})
	}
}

func (w *world) firstPermit() (*history.Holder, uint64) {
	sent := w.now
	page := insist(w, w.layout.Partitions(mail)[0].ID, &pb.ListPermits{})
	return w.history.Listed(page.Permits[0], sent)
}

func keyIsSentAgain(w *world) {
	_, carrier := w.agent()
	e := w.history.Effect(carrier, mail, "throttled")
	for _, outcome := range []ident.Outcome{ident.NotProcessed, ident.Failed, ident.NotProcessed, ident.Refused, 0} {
		w.attempt(e, "pay", habits{upstream: outcome, echoes: true})
	}
}

// anotherPayloadWinsUnseen leaves a key to its second payload, by a declaration, so that no client has the receipt.
func anotherPayloadWinsUnseen(w *world) {
	_, carrier := w.agent()
	e := w.history.Effect(carrier, mail, "contested")
	w.attempt(e, "pay", habits{upstream: ident.Failed})
	w.attempt(e, "other", habits{upstream: ident.Failed, dies: true, restarts: true})
}
