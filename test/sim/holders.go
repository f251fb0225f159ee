package sim

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

const (
	// finishedWithin is the time that the owners of the external services have declared, truthfully.
	finishedWithin = 300 * time.Millisecond
	pulseInterval  = 300 * time.Millisecond
)

// habits is how the holder of a permit behaves. The zero value is prompt and reliable.
type habits struct {
	// dawdle is how long it pauses between its last check and the upstream.
	dawdle time.Duration
	// givesUp: it does not ask again after a lost answer. dies: it never settles.
	givesUp, dies bool
	// echoes: a copy of its Admit arrives after it has finished.
	echoes bool
	// pulses: it checks its permit while it dawdles. restarts: if it dies, its successor says so.
	pulses, restarts bool
	// upstream is how the upstream's answer settles the permit, if not as committed. With ident.Open the
	// holder stops waiting, and its request arrives landsAfter that.
	upstream   ident.Outcome
	landsAfter time.Duration
}

func (w *world) someHabits() habits {
	h := habits{givesUp: w.chance(0.5), dies: w.chance(0.05), echoes: w.chance(0.3)}
	if w.chance(0.3) {
		h.dawdle = w.between(time.Millisecond, 4*time.Second)
	}
	if w.chance(0.15) {
		h.upstream = oneOf(w.random, ident.Failed, ident.Failed, ident.Unknown)
	} else if w.chance(0.15) {
		h.upstream = oneOf(w.random, ident.Refused, ident.NotProcessed, ident.Open)
		h.landsAfter = w.between(time.Millisecond, finishedWithin)
	}
	h.restarts = h.dies && w.chance(0.3)
	return h
}

// hold does what package guard does: admit, check, act and settle.
func (w *world) hold(holder *history.Holder, h habits) error {
	admitted := w.admit(holder, h)
	permit, proceed := admitted.Permit, admitted.Proceed
	if permit == 0 {
		return admitted.Err
	}
	e, outcome := holder.Effect, ident.Failed
	if proceed {
		w.note("checked with its admission")
	} else {
		checked, _ := w.operate(e, sink.Op{Kind: sink.Check, Attempt: permit})
		proceed = checked.Status == sink.Permitted
	}
	if proceed {
		w.dawdle(e, permit, h)
		outcome = w.act(holder, h)
		w.sleep(w.plan.latency)
	}
	if h.restarts {
		outcome = ident.Open
	}
	if outcome == ident.Committed && !h.dies && permit%2 == 0 && w.settleByAttempt(holder, permit) {
		return nil
	}
	if !h.dies || h.restarts {
		w.persist(e, func() bool { return w.settle(holder, sink.Op{Attempt: permit, Outcome: outcome}) })
	}
	return nil
}

func (w *world) dawdle(e *history.Effect, permit uint64, h habits) {
	until := w.now + h.dawdle
	for h.pulses && w.now+pulseInterval < until {
		w.sleep(pulseInterval)
		_, _ = w.operate(e, sink.Op{Kind: sink.Check, Attempt: permit}) // It is too late for the answer to matter.
	}
	w.sleep(max(until-w.now, 0) + w.plan.latency)
}

// act returns how the upstream's answer settles the permit.
func (w *world) act(holder *history.Holder, h habits) ident.Outcome {
	switch h.upstream {
	case ident.Failed, ident.NotProcessed:
	case ident.Open:
		r := &lateRequest{holder, w.now + h.landsAfter}
		w.underWay = append(w.underWay, r)
		w.at(r.due, func() { w.land(r) })
	default:
		if !w.history.Act(holder) {
			return ident.Failed
		}
	}
	return max(ident.Committed, h.upstream)
}

// lateRequest is on its way to an upstream, and its holder has stopped waiting.
type lateRequest struct {
	holder *history.Holder
	due    time.Duration
}

func (w *world) land(r *lateRequest) {
	if at := slices.Index(w.underWay, r); at >= 0 {
		w.underWay = slices.Delete(w.underWay, at, at+1)
		w.history.Act(r.holder)
	}
}

func (w *world) askAs(holder *history.Holder, kind sink.OpKind, answered func(history.Answer)) history.Answer {
	digest := sha256.Sum256([]byte(holder.Payload))
	answer := answerOf(w.operate(holder.Effect, sink.Op{
		Kind: kind, Holder: []byte(holder.Name), PayloadDigest: digest[:], Voidable: holder.Voidable,
		VoidScope: []byte(holder.VoidScope),
	}))
	answered(answer)
	return answer
}

// admit returns the last answer, which has no permit if the holder has given up.
func (w *world) admit(holder *history.Holder, h habits) history.Answer {
	answer := w.askAs(holder, sink.Admit, w.history.Admit(holder))
	if reason.Of(answer.Err) != reason.OutcomeUnknown {
		return answer
	}
	if !h.givesUp {
		answer = w.askAs(holder, sink.Admit, w.history.Admit(holder))
		if answer.Err == nil {
			return answer
		}
	}
	if !h.dies {
		w.note("giving up")
		w.persist(holder.Effect, func() bool {
			err := w.askAs(holder, sink.GiveUp, w.history.GiveUp(holder)).Err
			return !retryable(err) || errors.Is(err, reason.InProgress)
		})
	}
	return answer
}

// settle takes the attempt and the outcome from op. What an open permit keeps is marked, so that its loss shows.
func (w *world) settle(holder *history.Holder, op sink.Op) bool {
	op.Kind, op.Payload = sink.Settle, []byte(holder.Name)
	if op.Outcome == ident.Open {
		op.ExternalRef = []byte("task of " + holder.Name)
	}
	answered := w.history.Settle(holder, op.Outcome)
	answer := answerOf(w.operate(holder.Effect, op))
	answered(answer)
	if answer.First {
		w.note("settled: " + op.Outcome.String())
	}
	return answer.Err == nil
}

// settleByAttempt is how a node's own guard first tries to commit. It makes the receipt itself, as that guard does.
// A partition below version 8 must refuse it.
func (w *world) settleByAttempt(holder *history.Holder, attempt uint64) bool {
	op := sink.Op{Kind: sink.SettleEach}
	op.Payload = sink.AppendSettled(nil, attempt, holder.Name, []byte(holder.Name), nil)
	answered := w.history.Settle(holder, ident.Committed)
	reply, err := call(w, w.partitionOf(holder.Effect), &pb.Ops{Data: op.Append(nil)})
	var result sink.Result
	result.Decode(&codec.Reader{Rest: reply.GetData()})
	sequence, root := sink.ReadSettled(&codec.Reader{Rest: result.Row.Result}, holder.Effect.Carrier.ID.Birth)
	if sequence == 0 {
		w.note("not settled by attempt", err)
		return false
	}
	answered(history.Answer{First: true, Receipt: &history.Receipt{
		Root: root, Sequence: sequence, Attempt: attempt, Outcome: ident.Committed,
		PayloadDigest: sha256.Sum256([]byte(holder.Payload)), TimeMs: result.Row.TimeMs, Result: holder.Name,
	}})
	w.note("settled: " + ident.Committed.String())
	w.note("settled by attempt")
	return true
}

func byPerson(op sink.Op) sink.Op {
	op.Kind, op.SettledBy, op.Note = sink.Settle, []byte("operator"), []byte("note")
	return op
}

// replayAmended requires that an amendment has neither freed the row's key nor changed its answer.
func (w *world) replayAmended(row *apiv1.Receipt) {
	for _, e := range w.history.Effects {
		if e.Key == row.Key && e.Carrier.String() == row.Carrier {
			w.replay(e)
		}
	}
}

// startResolvers starts a resolver for each external partition, and for each of jobs an operator who abandons.
func (w *world) startResolvers() {
	if w.resolving {
		return
	}
	w.resolving = true
	for _, g := range w.layout.Groups {
		w.startResolversOf(g)
	}
}

func (w *world) startResolversOf(g *topology.Group) {
	if g.External {
		w.every(oneOf(w.random, 100*time.Millisecond, 600*time.Millisecond), func() { w.resolve(g) })
	}
	if g.Service == jobs {
		w.every(oneOf(w.random, 100*time.Millisecond, 600*time.Millisecond), func() { w.abandon(g) })
	}
}

func (w *world) resolve(g *topology.Group) {
	w.eachDue(g, &pb.ListPermits{VoidableOnly: true}, func(holder *history.Holder, permit uint64) {
		w.settle(holder, sink.Op{Attempt: permit, Outcome: holder.FindOrVoid()})
	})
}

func (w *world) abandon(g *topology.Group) {
	w.eachDue(g, &pb.ListPermits{}, func(holder *history.Holder, permit uint64) {
		w.settle(holder, byPerson(sink.Op{Attempt: permit, Outcome: ident.Abandoned}))
	})
}

// eachDue leaves the permits of stopped holders to the declared time, which must therefore end them.
func (w *world) eachDue(g *topology.Group, list *pb.ListPermits, end func(*history.Holder, uint64)) {
	sent := w.now
	page, err := call(w, g.ID, list)
	expect(err, "a list of permits")
	for _, open := range page.GetPermits() {
		holder, permit := w.history.Listed(open, sent)
		if (open.Fenced || open.Overdue) && open.HolderState != ident.HolderStopped {
			w.launch(func() { end(holder, permit) })
		}
	}
}
