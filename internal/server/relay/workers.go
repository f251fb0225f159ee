package relay

import (
	"context"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

var (
	errBusy = reason.Overloaded.Errorf("this node has more calls than it can check; slow down and try again")
	errGone = reason.Unavailable.Errorf("the call ended before its turn came; try again")
)

// Workers bounds how many goroutines check or mint tokens for agents' batches at one time.
//
// Go has no priorities. Without the bound, a group's goroutine or an operator's call
// would queue for a processor behind a batch from every stream that has one.
type Workers struct{ places chan struct{} }

// NewWorkers returns a bound of half the processors.
func NewWorkers(processors int) *Workers {
	return &Workers{places: make(chan struct{}, max(processors/2, 1))}
}

// Enter waits for a turn at new work. It refuses work whose caller has gone, or that a leader would shed by now.
func (w *Workers) Enter(ctx context.Context) error { return w.enterWithin(ctx, schedule.MaxWait) }

func (w *Workers) enterWithin(ctx context.Context, limit time.Duration) error {
	if ctx.Err() != nil {
		return errGone
	}
	select {
	case w.places <- struct{}{}:
		return nil
	default:
	}
	if limit <= 0 {
		return errBusy
	}
	timer := time.NewTimer(limit)
	defer timer.Stop()
	return w.wait(ctx, timer.C)
}

// Do takes a turn for work that has been let in already, and that waits for nothing.
func (w *Workers) Do(work func()) {
	w.places <- struct{}{}
	defer w.Leave()
	work()
}

func (w *Workers) wait(ctx context.Context, tooLate <-chan time.Time) error {
	select {
	case w.places <- struct{}{}:
		return nil
	case <-tooLate:
		return errBusy
	case <-ctx.Done():
		return errGone
	}
}

// Leave ends a turn, which must not have waited for anything.
func (w *Workers) Leave() { <-w.places }

// maxWaitBudget is how long a stream that was idle may wait for workers, in all, before it refuses calls.
const maxWaitBudget = 100 * time.Millisecond

// WaitBudget keeps one stream from waiting for workers more than half of the time. The zero value is full.
//
// A stream is not read while it waits. Each wait is short, since streams take turns, but under overload there
// is always another. Its calls would then queue unseen, in the sender and in the flow-control window, until
// their callers had given up, and the node would do nothing but work that nobody wants.
type WaitBudget struct {
	// fullAt is when the budget will be full again. It refills at half the rate at which waiting spends it.
	fullAt time.Time
}

// Enter is Workers.Enter for a stream's reader. With the budget spent, it takes a turn only if one is free.
func (b *WaitBudget) Enter(ctx context.Context, w *Workers) error {
	began := time.Now()
	owed := max(b.fullAt.Sub(began), 0)
	limit := schedule.MaxWait
	if owed/2 >= maxWaitBudget {
		limit = 0
	}
	err := w.enterWithin(ctx, limit)
	b.fullAt = began.Add(owed + 2*time.Since(began))
	return err
}

// Refusals words errors for a stream. Under overload most are the same one, and those share one message.
type Refusals struct {
	last   *reason.Error
	detail *apiv1.Error
}

// Detail returns the error as it travels. Do not change the result.
func (r *Refusals) Detail(err error) *apiv1.Error {
	plain, _ := err.(*reason.Error) //nolint:errorlint // A wrapped error has another message.
	if plain == nil || plain != r.last {
		r.last, r.detail = plain, rpc.Detail(err)
	}
	return r.detail
}
