package riverguard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/rivertype"
)

var errNoMiddleware = errors.New("this worker was wrapped with riverguard.Worker, " +
	"so its client needs riverguard.Middleware")

// Worker wraps a worker that has middleware of its own, which then runs under the job's permit, inside the
// client's. River alone would run it outside. Middleware refuses to work such a worker's jobs without this.
//
//	river.AddWorker(workers, riverguard.Worker(&invoicer{}))
func Worker[T river.JobArgs](worker river.Worker[T]) river.Worker[T] { return wrapped[T]{worker} }

type wrapped[T river.JobArgs] struct{ river.Worker[T] }

// handover takes a worker's own middleware from where River calls it to Middleware.
type handover struct {
	river.MiddlewareDefaults

	middleware []rivertype.WorkerMiddleware
	// takenBy is the fence that runs it.
	takenBy *Middleware
}

type handoverKey struct{}

func (h *handover) Work(ctx context.Context, _ *rivertype.JobRow, work func(context.Context) error) error {
	return work(context.WithValue(ctx, handoverKey{}, h))
}

func (w wrapped[T]) Middleware(job *rivertype.JobRow) []rivertype.WorkerMiddleware {
	h := &handover{}
	for _, middleware := range w.Worker.Middleware(job) {
		if inner, isWrapped := middleware.(*handover); isWrapped {
			h.middleware = append(h.middleware, inner.middleware...)
		} else {
			h.middleware = append(h.middleware, middleware)
		}
	}
	return []rivertype.WorkerMiddleware{h}
}

func (w wrapped[T]) Work(ctx context.Context, job *river.Job[T]) error {
	if h, ok := ctx.Value(handoverKey{}).(*handover); ok && h.takenBy == nil {
		return errNoMiddleware
	}
	return w.Worker.Work(ctx, job)
}

// wholeWorker returns work inside the middleware that Worker has handed over, unless another fence has taken that.
func (m *Middleware) wholeWorker(
	ctx context.Context, job *rivertype.JobRow, work func(context.Context) error,
) func(context.Context) error {
	h, isWrapped := ctx.Value(handoverKey{}).(*handover)
	if !isWrapped || h.takenBy != nil {
		return work
	}
	h.takenBy = m
	for _, middleware := range slices.Backward(h.middleware) {
		inner := work
		work = func(ctx context.Context) error { return middleware.Work(ctx, job, inner) }
	}
	return work
}

// checkWrapped refuses a worker of which a part runs outside the permit.
func checkWrapped(ctx context.Context, unit workUnit, job *rivertype.JobRow) error {
	h, isWrapped := ctx.Value(handoverKey{}).(*handover)
	if isWrapped && h.takenBy != nil && h.takenBy.exempts(job.Kind) {
		return fmt.Errorf("a fence that exempts the kind %q has run its worker's middleware; "+
			"list each riverguard.Middleware in Config.Middleware itself", job.Kind)
	}
	own := unit.Middleware()
	if len(own) == 1 {
		_, isWrapped = own[0].(*handover)
	}
	if len(own) > 1 || len(own) == 1 && !isWrapped {
		return fmt.Errorf("the worker of kind %q has middleware of its own, which River runs outside the fence; "+
			"add it as river.AddWorker(workers, riverguard.Worker(worker)), with nothing around that", job.Kind)
	}
	return nil
}

// markingUnreadable returns work, whose error is marked if it is River's failure to decode the job's arguments.
// Work was then never called, but hooks and middleware have run. They may change the arguments, so it looks afterwards.
func markingUnreadable(unit workUnit, work func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		err := work(ctx)
		if hasEnded(err) {
			return err
		}
		if unreadable := unit.UnmarshalJob(); unreadable != nil {
			for cause := err; cause != nil; cause = errors.Unwrap(cause) {
				if cause.Error() == unreadable.Error() {
					return Finished(err)
				}
			}
		}
		return err
	}
}
