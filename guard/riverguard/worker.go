package riverguard

import (
	"context"
	"encoding/json"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/rivertype"
)

// Workers takes the place of river.Workers. River alone would run a worker's own middleware, and its NextRetry,
// outside every middleware of the client, and so outside the fence.
type Workers struct{ wrapped *river.Workers }

// NewWorkers returns an empty set of workers for NewClient.
func NewWorkers() *Workers { return &Workers{river.NewWorkers()} }

// AddWorker is river.AddWorker for a fenced client. It panics if the kind has a worker already.
func AddWorker[T river.JobArgs](workers *Workers, worker river.Worker[T]) {
	river.AddWorker(workers.wrapped, &wrapped[T]{Worker: worker})
}

// AddWorkerSafely returns an error where AddWorker panics.
func AddWorkerSafely[T river.JobArgs](workers *Workers, worker river.Worker[T]) error {
	return river.AddWorkerSafely(workers.wrapped, &wrapped[T]{Worker: worker})
}

// wrapped hands the parts of a worker that River runs outside the fence over to it.
type wrapped[T river.JobArgs] struct {
	river.Worker[T]

	// retries has what NextRetry said in each failed run. River may never ask, so an entry goes with its job.
	retries sync.Map
}

// handover takes one run of a wrapped worker from where River calls its middleware to the fence.
type handover struct {
	river.MiddlewareDefaults

	job        *rivertype.JobRow
	middleware func() []rivertype.WorkerMiddleware
	// decode does what River does with the job's arguments just before it calls the worker.
	decode func() error
	// planRetry is set once the worker has been called.
	planRetry func()
}

type handoverKey struct{}

func (h *handover) Work(ctx context.Context, _ *rivertype.JobRow, work func(context.Context) error) error {
	return work(context.WithValue(ctx, handoverKey{}, h))
}

func (w *wrapped[T]) Middleware(job *rivertype.JobRow) []rivertype.WorkerMiddleware {
	return []rivertype.WorkerMiddleware{&handover{
		job:        job,
		middleware: func() []rivertype.WorkerMiddleware { return w.Worker.Middleware(job) },
		decode:     func() error { return json.Unmarshal(job.EncodedArgs, new(T)) },
	}}
}

func (w *wrapped[T]) Work(ctx context.Context, job *river.Job[T]) error {
	// Middleware may have given the worker a context of its own.
	if h, ok := ctx.Value(handoverKey{}).(*handover); ok {
		h.planRetry = func() {
			if at, key := w.Worker.NextRetry(job), weak.Make(job); !at.IsZero() {
				w.retries.Store(key, at)
				runtime.AddCleanup(job, w.retries.Delete, any(key))
			}
		}
	}
	return w.Worker.Work(ctx, job)
}

// NextRetry leaves a job that was rescued from a dead process to the client's policy.
func (w *wrapped[T]) NextRetry(job *river.Job[T]) time.Time {
	planned, _ := w.retries.Load(weak.Make(job))
	at, _ := planned.(time.Time)
	return at
}

// around returns work inside the worker's own middleware. After a failure it asks for the time of the retry.
func (h *handover) around(work func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) (err error) {
		whole := work
		for _, middleware := range slices.Backward(h.middleware()) {
			inner := whole
			whole = func(ctx context.Context) error { return middleware.Work(ctx, h.job, inner) }
		}
		err = errPanicked
		defer func() {
			if h.planRetry != nil && h.job.Attempt < h.job.MaxAttempts && asksForRetry(ctx, err) {
				h.planRetry()
			}
		}()
		return whole(ctx)
	}
}

// asksForRetry reports whether River takes a worker's end for a failed attempt.
func asksForRetry(ctx context.Context, err error) bool {
	if err == nil {
		steps, unknown := stepsOf(ctx)
		return unknown == nil && *steps.err != nil
	}
	_, snoozes := errors.AsType[*rivertype.JobSnoozeError](err)
	return !cancels(err) && !snoozes
}

// markingUnreadable returns work, whose error is marked if it is River's failure to decode the job's arguments.
// Work was then never called, but hooks and middleware have run. They may change the arguments, so it looks afterwards.
func markingUnreadable(decode func() error, work func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		err := work(ctx)
		if hasEnded(err) {
			return err
		}
		if unreadable := decode(); unreadable != nil {
			for cause := err; cause != nil; cause = errors.Unwrap(cause) {
				if cause.Error() == unreadable.Error() {
					return Finished(err)
				}
			}
		}
		return err
	}
}
