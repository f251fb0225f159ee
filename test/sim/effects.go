package sim

import (
	"errors"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

func (w *world) partitionOf(e *history.Effect) topology.GroupID {
	return w.seat(e.Service, e.Carrier.ID).ID
}

// operate sends one operation on an effect.
func (w *world) operate(e *history.Effect, op sink.Op) (*sink.Result, error) {
	op.Carrier, op.Key = e.Carrier.ID, []byte(e.Key)
	sent := w.now
	result, err := w.sendInBatch(w.partitionOf(e), op)
	if err == nil {
		err = result.Err()
		switch {
		case !errors.Is(err, reason.Unavailable):
		case w.plan.moves && strings.Contains(err.Error(), "archive"):
			w.note("a key waits for the archive")
		// A deposed leader may not have the newest grant, and its refusal is only temporary.
		case w.groups[w.partitionOf(e)].staleRequestAt < sent:
			w.history.NoRoot(e, sent)
		}
	}
	if len(op.SettledBy) == 0 || op.Outcome != ident.Failed || !errors.Is(err, reason.Invalid) {
		expect(err, op, reason.Revoked, reason.KeyReused)
	}
	w.note(e.Service+": "+verdict(err), e, op.Kind, string(op.Holder),
		result.Status, result.Row.Attempt, result.Row.Outcome)
	return result, err
}

// batch is the operations that share one request, as a stream's do.
type batch struct {
	ops     []byte
	results []*sink.Result
	err     error
	waiting []func()
}

func (w *world) sendInBatch(to topology.GroupID, op sink.Op) (*sink.Result, error) {
	op.Layout = w.layout.Group(to).Layout
	result := &sink.Result{}
	if b := w.gathering[to]; b != nil {
		b.ops, b.results = op.Append(b.ops), append(b.results, result)
		w.suspend(func(wake func()) { b.waiting = append(b.waiting, wake) })
		w.note("shared a request")
		return result, b.err
	}
	b := &batch{ops: op.Append(nil), results: []*sink.Result{result}}
	if w.plan.linger > 0 {
		w.gathering[to] = b
		w.sleep(w.plan.linger)
		delete(w.gathering, to)
	}
	var reply *pb.Results
	reply, b.err = call(w, to, &pb.Ops{Data: b.ops})
	in := &codec.Reader{Rest: reply.GetData()}
	for _, each := range b.results {
		each.Decode(in)
	}
	for _, wake := range b.waiting {
		w.after(0, wake)
	}
	return result, b.err
}

func answerOf(result *sink.Result, err error) history.Answer {
	answer := history.Answer{Err: err, First: result.Status == sink.Recorded}
	switch row := &result.Row; result.Status {
	case sink.Permitted:
		answer.Permit, answer.Proceed = row.Attempt, result.Proceed
	case sink.Recorded, sink.Replayed:
		answer.Receipt = &history.Receipt{
			Root: result.Root, Sequence: row.Sequence, Attempt: row.Attempt, Outcome: row.Outcome,
			PayloadDigest: row.PayloadDigest, TimeMs: row.TimeMs, Result: string(row.Result),
		}
	}
	return answer
}

// attempt tries an effect once, and reports whether another try is pointless.
func (w *world) attempt(e *history.Effect, payload string, h habits) bool {
	var err error
	if e.Service == payments {
		answered := w.history.Commit(e, payload)
		var result *sink.Result
		result, err = w.operate(e, sink.Op{Kind: sink.Commit, Payload: []byte(payload)})
		answered(answerOf(result, err))
	} else {
		holder := w.history.Holder(e, w.name("holder"), payload)
		holder.Voidable = e.Service == mail
		if err = w.hold(holder, h); h.echoes && holder.Closed() {
			w.backOff()
			w.askAs(holder, sink.Admit, w.history.Admit(holder))
		}
	}
	return e.Receipt != nil || err != nil && !retryable(err)
}

// useEveryService insists on a new effect at each of a live carrier's services.
func (w *world) useEveryService(carrier *history.Carrier) {
	w.useEveryServiceWhile(carrier, func() bool { return true })
}

func (w *world) useEveryServiceWhile(carrier *history.Carrier, mustAct func() bool) {
	for _, name := range carrier.Services {
		e := w.history.Effect(carrier, name, w.name("key"))
		w.persist(e, func() bool {
			if e.Receipt != nil { // An operator abandoned its permit, or its outcome is unknown.
				e = w.history.Effect(carrier, name, w.name("key"))
			}
			w.attempt(e, "pay", habits{})
			return e.Receipt != nil && e.Receipt.Outcome == ident.Committed || !mustAct()
		})
	}
}
