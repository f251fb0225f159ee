package riverguard

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/reason"
)

const (
	// firstKey is the same for every job, since each has a carrier of its own.
	// A job's id would not do: an insert that is repeated makes two rows.
	firstKey = "work"
)

// keys runs a job's effect under its carrier's first key that has not ended in a worker's error.
// Every row of one carrier goes through the same keys in the same order, so all of them stop at one success.
type keys struct {
	guard  *guard.Guard
	effect guard.Effect
	used   uint64
}

// ending is what guard.Guard.Do returned.
type ending struct {
	receipt *apiv1.Receipt
	err     error
}

// do calls act at most once. It admits the attempt as it would for the upstream like, which may be nil.
func (k *keys) do(ctx context.Context, like guard.Upstream, act guard.Func) ending {
	for {
		effect := k.effect.For(like)
		effect.Key = firstKey
		if k.used > 0 {
			effect.Key = fmt.Sprintf("%s#%d", firstKey, k.used+1)
		}
		done, err := k.guard.Do(ctx, effect, act)
		if errors.Is(err, reason.AnswerUnavailable) && done != nil {
			err = nil // A job needs only the outcome.
		}
		if !isWorkerFailure(done.GetReceipt()) {
			return ending{done.GetReceipt(), err}
		}
		k.used++
		if !done.Replayed {
			return ending{receipt: done.Receipt}
		}
	}
}

func isWorkerFailure(receipt *apiv1.Receipt) bool {
	return receipt.GetOutcome() == ident.Unknown.String() && receipt.GetExternalRef() == externalref.WorkerFailed
}

// answer is what an upstream's Act returned.
type answer struct {
	result guard.Result
	err    error
}

// lastWord returns the answer of a worker that has returned. An error that it did not mark is its own last word,
// and ends the permit, unless it shows a request that may still land.
func lastWord(err error) answer {
	if guard.KindOfError(err) != guard.NoAnswer {
		return answer{err: err}
	}
	if !showsUnansweredRequest(err) {
		err = guard.ResultLost(err)
	}
	return answer{guard.Result{ExternalRef: externalref.WorkerFailed}, err}
}

// showsUnansweredRequest reports whether the error is from a network call that may have been sent.
func showsUnansweredRequest(err error) bool {
	if operation, ok := errors.AsType[*net.OpError](err); ok {
		return operation.Op != "dial"
	}
	request, ok := errors.AsType[*url.Error](err)
	return ok && request.Op != "parse"
}

// leftOpen reports whether this is a worker's last word that keeps its permit open.
func (a answer) leftOpen() bool {
	return a.result.ExternalRef == externalref.WorkerFailed && guard.KindOfError(a.err) == guard.NoAnswer
}

// permit is an open permit that no resolver may void. A goroutine keeps it,
// so that a worker can give it back in the middle of its own call.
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
