package riverguard

import (
	"context"
	"errors"
	"fmt"

	"github.com/riverqueue/river"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
)

// firstKey is the same for every job, since each has a carrier of its own.
// A job's id would not do: an insert that is repeated makes two rows, which are twins.
const firstKey = "work"

var errMayStillLand = reason.InProgress.Errorf("a call of an earlier run may still land, so its permit is open")

// keys runs a job's effect under its carrier's first key that has not ended in a worker's error.
// It goes on to the next key only once that permit has closed, so two runs never overlap at an upstream.
// All twins go through the same keys in the same order, and only the one whose run failed may act under the next.
type keys struct {
	guard  *guard.Guard
	effect guard.Effect
	// job names this row in the receipt of a run that fails.
	job string
	// used counts the keys that this row's own runs have used up.
	used uint64
}

// ending is what guard.Guard.Do returned.
type ending struct {
	receipt *apiv1.Receipt
	err     error
	// own is the outcome that this delivery's answer proves by itself, if it has acted and the receipt is a read.
	// A call with no effects is a read however it ends, so that receipt does not show success.
	own ident.Outcome
}

// do calls act at most once. It admits the attempt as it would for the upstream like, which may be nil.
func (k *keys) do(ctx context.Context, like guard.Upstream, act guard.Func) ending {
	var notOurs error
	var own ident.Outcome
	judged := func(ctx context.Context, attempt guard.Attempt, payload []byte) (guard.Result, error) {
		result, err := act(ctx, attempt, payload)
		own = answer{result, err}.asRead(attempt)
		return result, err
	}
	// The last failed run's key is asked for again, since its permit may be open.
	for n := max(k.used, 1) - 1; ; n++ {
		effect := k.effect.For(like)
		effect.Key = firstKey
		if n > 0 {
			effect.Key = fmt.Sprintf("%s#%d", firstKey, n+1)
		}
		done, err := k.guard.Do(ctx, effect, guard.Func(judged))
		if errors.Is(err, reason.AnswerUnavailable) && done != nil {
			err = nil // A job needs only the outcome.
		}
		switch receipt := done.GetReceipt(); {
		case notOurs != nil && errors.Is(err, notOurs):
			return ending{err: notOurs}
		case receipt.GetOutcome() == ident.Read.String() && !done.Replayed:
			return ending{receipt, err, own}
		case !k.isWorkerFailure(receipt):
			return ending{receipt: receipt, err: err}
		case !done.Replayed:
			k.used = n + 1
			return ending{receipt: receipt}
		case n >= k.used && string(receipt.Result) != k.job:
			// The later keys are still asked for, since one of them may have succeeded.
			notOurs = river.JobCancel(fmt.Errorf("a twin has run and failed, and only that one is retried: %s",
				receipt.Result))
			act = func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
				return guard.Result{}, guard.NotDone(notOurs)
			}
		case receipt.Outcome == ident.Open.String():
			return ending{err: errMayStillLand}
		}
	}
}

func (k *keys) isWorkerFailure(receipt *apiv1.Receipt) bool {
	marked := receipt.GetExternalRef() == externalref.WorkerFailed
	switch ident.ParseOutcome(receipt.GetOutcome()) {
	case ident.Unknown, ident.Open:
		return marked
	case ident.Read:
		// Before cluster version 5, a call with no effects keeps the failure's body and loses its mark.
		return marked || string(receipt.Result) == k.job
	}
	return false
}

// answer is what an upstream's Act returned.
type answer struct {
	result guard.Result
	err    error
}

// classify returns what would become of the attempt's permit if it were settled with the answer.
func (a answer) classify(attempt guard.Attempt) guard.Verdict {
	seen := guard.Observation{Kind: a.result.AnswerKind(), Status: a.result.Status, Header: a.result.Header}
	if a.err != nil {
		seen = guard.Observation{Kind: guard.KindOfError(a.err)}
	}
	return guard.Classify(seen, attempt.Declarations)
}

// asRead returns what the answer means for a call with no effects. Nobody waits for the end of its 202.
func (a answer) asRead(attempt guard.Attempt) ident.Outcome {
	switch verdict := a.classify(attempt); {
	case a.result.ExternalRef == externalref.WorkerFailed:
		return ident.Failed
	case verdict.Holds && verdict.SameKey == guard.FirstAnswer:
		return ident.Committed
	case verdict.Holds, verdict.Outcome == ident.Unknown:
		return ident.Failed
	default:
		return verdict.Outcome
	}
}

// failed returns the answer that uses up a key. With the kind guard.Started, its permit stays open.
func (k *keys) failed(kind guard.Kind) answer {
	return answer{result: guard.Result{
		Kind: kind, ExternalRef: externalref.WorkerFailed, Outlasts: traits.NextRun, Body: []byte(k.job),
	}}
}

// permit is an open permit that no resolver may void. A goroutine keeps it,
// so that a worker's panic settles it and still reaches River.
type permit struct {
	attempt guard.Attempt
	answers chan answer
	endings chan ending
}

// open returns a permit, which the caller must settle, or else why there is none.
func (k *keys) open(ctx context.Context) (*permit, ending) {
	p := &permit{answers: make(chan answer), endings: make(chan ending)}
	opened := make(chan guard.Attempt)
	go func() {
		p.endings <- k.do(ctx, nil, func(_ context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
			opened <- attempt
			a := <-p.answers
			return a.result, a.err
		})
	}()
	select {
	case p.attempt = <-opened:
		return p, ending{}
	case end := <-p.endings:
		return nil, end
	}
}

func (p *permit) settle(a answer) ending {
	p.answers <- a
	return <-p.endings
}
