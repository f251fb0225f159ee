package riverguard

import (
	"cmp"
	"context"
	"errors"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

// Act lets a worker name its effect, at most once, from its own goroutine. The upstream gets the attempt and the
// job's arguments, and its result is kept in the receipt. The worker should return Act's error, which it also gets
// for an answer that does not show the effect done, such as a 402, a 429 or a 503.
//
// For a kind in OnlyAct, the upstream's answer alone settles the permit, which is voidable if the upstream is
// a guard.Resolver too. For any other kind the worker's own permit stays open until the worker returns.
func Act(ctx context.Context, upstream guard.Upstream) error {
	d, ok := ctx.Value(deliveryKey{}).(*delivery)
	switch {
	case !ok:
		return errors.New("riverguard.Act was called outside a fenced job; " +
			"work it with a client from riverguard.NewClient, and do not exempt its kind")
	case d.calledAct:
		return errors.New("riverguard.Act was called twice; a job is one effect, so insert another for the next")
	}
	d.calledAct, d.stepBeforeAct = true, new(*d.steps.completed)
	if d.permit != nil {
		err := d.actUnderPermit(ctx, upstream)
		d.lastRun.Store(err == nil)
		return err
	}
	// If the worker recovers from the upstream's panic, this stands.
	d.end = ending{err: errPanicked}
	d.end = d.keys.do(ctx, upstream, func(ctx context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
		d.try(ctx, upstream, attempt)
		if isFinished(d.acted.err) {
			return d.keys.failed(guard.FinalFailure).result, nil
		}
		return d.acted.result, d.acted.err
	})
	switch err := d.end.unlessDone(); {
	case d.acted != nil && d.acted.err != nil:
		return d.acted.err
	case d.acted != nil && err != nil:
		return errAnswerNotDone
	case err != nil:
		return err
	}
	d.stepBeforeAct = nil
	return nil
}

// errAnswerNotDone keeps a worker from going on as if its effect were done. The job's fate goes by the answer.
var errAnswerNotDone = errors.New("the upstream has answered, and the job's effect is not known to be done")

// unlessAnswer returns nil for a worker's error that only passes errAnswerNotDone on.
func unlessAnswer(err error) error {
	for cause := err; cause != nil; cause = errors.Unwrap(cause) {
		if cause == errAnswerNotDone { //nolint:errorlint // errors.Is would descend into joined errors.
			return nil
		}
	}
	return err
}

// actUnderPermit never lets "nothing was done" pass for the whole run, since the worker's other code has run.
func (d *delivery) actUnderPermit(ctx context.Context, upstream guard.Upstream) error {
	// The permit makes acting safe. The check only saves starting what a revoke would have to wait for.
	if err := d.keys.guard.CheckToken(ctx, d.keys.effect.Token); guard.IsFenced(err) {
		d.acted = &answer{err: Finished(refused(err))}
		return d.acted.err
	}
	d.try(ctx, upstream, d.permit.attempt)
	switch verdict := d.acted.classify(d.permit.attempt); {
	case verdict.SameKey == guard.RunsAgain:
		d.acted.err = Finished(cmp.Or(d.acted.err, errSendAgain))
	case verdict.Outcome == ident.Committed:
		d.stepBeforeAct = nil
	case d.acted.err == nil && d.acted.result.AnswerKind() != guard.Started:
		// After a 202 the worker goes on, since it will not run again once that is done.
		return errAnswerNotDone
	}
	return d.acted.err
}

func (d *delivery) try(ctx context.Context, upstream guard.Upstream, attempt guard.Attempt) {
	// A worker that recovers from the upstream's panic must not commit the permit.
	d.acted = &answer{err: errPanicked}
	d.acted.result, d.acted.err = upstream.Act(ctx, attempt, d.keys.effect.Payload)
}

// Finished marks a worker's error: the run may have done part of its work, and nothing that it started is still
// under way. Its permit settles as unknown, and River may run the job again. A timeout is no such error.
// Finished(nil) is nil.
func Finished(err error) error {
	if err == nil {
		return nil
	}
	return finished{err}
}

// finished has no Unwrap, so that it overrides any mark of its cause.
type finished struct{ error }

func (f finished) Is(target error) bool { return errors.Is(f.error, target) }
func (f finished) As(target any) bool   { return errors.As(f.error, target) }

// isFinished reports whether Finished is the error's outermost mark. It never looks inside joined errors.
func isFinished(err error) bool {
	for ; guard.KindOfError(err) == guard.NoAnswer; err = errors.Unwrap(err) {
		if _, ok := err.(finished); ok { //nolint:errorlint // errors.As would descend into joined errors.
			return true
		}
	}
	return false
}
