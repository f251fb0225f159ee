package riverguard

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/rivertype"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/reason"
)

const snooze = time.Second

var (
	errPanicked       = errors.New("the job panicked")
	errSendAgain      = errors.New("the upstream asked for the job's request to be sent again")
	errReadFailed     = errors.New("the job's call has failed; it has no effects, so it may run again")
	errNoLongerFenced = errors.New("the job's carrier is live again")
)

// delivery is one time that River hands out a job.
type delivery struct {
	keys    keys
	steps   steps
	service string
	// began says that the worker has been called.
	began bool
	// lastRun is set once Act has succeeded under the worker's own permit, so that the worker will never run again.
	lastRun atomic.Bool
	// permit is held while the worker runs, unless its kind only acts.
	permit    *permit
	calledAct bool
	// acted is the answer of Act's upstream, if that was called.
	acted *answer
	end   ending
	// stepBeforeAct is set if Act's effect is not known to be done, so that the next run must reach Act again.
	stepBeforeAct *string
	// onlyActs says that the job's kind is in OnlyAct.
	onlyActs bool
	// finished is the value of finishedKey.
	finished string
}

type deliveryKey struct{}

// deliver returns the job's delivery, or else what River is to do with the job.
func (f *Fence) deliver(ctx context.Context, job *rivertype.JobRow) (*delivery, error) {
	steps, err := stepsOf(ctx)
	if err != nil {
		return nil, err
	}
	if f.Guard == nil {
		return nil, errors.New("the riverguard.Fence has no Guard; set it in a client that works jobs")
	}
	c, usedKeys, err := readMetadata(job)
	if err != nil {
		return nil, err
	}
	if c.Version != plainVersion {
		if c.Token, err = f.Guard.OpenToken(ctx, c.Sealed); err != nil {
			return nil, refused(err)
		}
	}
	if c.Spawn != nil {
		return nil, f.spawnNow(ctx, c)
	}
	if c.Args != nil {
		job.EncodedArgs = c.Args
	}
	effect := guard.Effect{
		Token: c.Token, Payload: job.EncodedArgs, Distinct: true,
		Operation: job.Kind, Call: callpattern.ToolPrefix + job.Kind,
	}
	return &delivery{
		keys: keys{f.Guard, effect, fmt.Sprint("job ", job.ID), usedKeys}, steps: steps, service: f.Service,
		onlyActs: slices.Contains(f.OnlyAct, job.Kind), finished: finishedAttempt(job),
	}, nil
}

// work runs the job's worker under a permit. Nil commits it, and an error that guard.NotDone, guard.ResultLost or
// Finished has marked ends it. Any other error, or a panic, leaves it open: the worker may have given up on a call
// that still runs. The job is then snoozed until that permit is settled.
func (d *delivery) work(ctx context.Context, work func(context.Context) error) error {
	usedKeys := d.keys.used
	defer func() {
		if d.keys.used > usedKeys {
			_ = river.MetadataSet(ctx, usedKeysKey, d.keys.used) // Without it, the next delivery asks the sink.
		}
	}()
	if d.began = d.begin(ctx); d.began {
		return afterRefusedInsert(d.report(ctx, d.run(ctx, work)))
	}
	err := d.report(ctx, nil)
	if err == nil {
		d.steps.skipAll()
	}
	return err
}

// begin reports whether the worker may run. If not, d.end says why.
func (d *delivery) begin(ctx context.Context) bool {
	if !d.onlyActs {
		d.permit, d.end = d.keys.open(ctx)
		return d.permit != nil
	}
	err := d.keys.guard.CheckToken(ctx, d.keys.effect.Token)
	d.end = ending{err: err}
	if guard.IsFenced(err) {
		// A job that has succeeded before still completes. One that was rebound meanwhile is snoozed.
		d.end = d.keys.do(ctx, nil, func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
			return guard.Result{}, guard.NotDone(errNoLongerFenced)
		})
	}
	return err == nil
}

// run calls the worker, and settles its permit, also if it panics.
func (d *delivery) run(ctx context.Context, work func(context.Context) error) (workErr error) {
	finished := false
	if d.permit != nil {
		defer func() {
			d.end = d.permit.settle(d.lastWord(workErr))
			if r := d.end.receipt; finished && (r.GetOutcome() != ident.Committed.String() || r.SettledBy != "") {
				d.finished = d.permit.attempt.ID
				_ = river.MetadataSet(ctx, finishedKey, d.finished) // It fails only outside a job.
			}
		}()
	}
	workErr = errPanicked
	workErr = work(context.WithValue(ctx, deliveryKey{}, d))
	finished = workErr == nil && *d.steps.err == nil
	if d.stepBeforeAct != nil {
		*d.steps.completed = *d.stepBeforeAct
	}
	return d.steps.verdict(workErr)
}

// hasEnded reports whether what a worker returned proves that nothing of it is under way.
func hasEnded(workErr error) bool {
	return isFinished(workErr) || guard.KindOfError(workErr) != guard.NoAnswer
}

// lastWord returns what a whole run has proved. Act's upstream speaks only for its own call.
func (d *delivery) lastWord(workErr error) answer {
	ended := hasEnded(workErr)
	if d.acted != nil && !isFinished(d.acted.err) {
		// The upstream may have acted, so the job must not go on to another key.
		switch {
		case !ended:
			return answer{d.acted.result, errors.New("the worker may have left a call running")}
		case d.acted.err != nil:
			return *d.acted
		}
		// The upstream's word is the run's only if the worker has succeeded too, or if it leaves the permit open.
		outcome := d.acted.classify(d.permit.attempt).Outcome
		if outcome == ident.Refused || outcome == ident.Committed && workErr != nil {
			return answer{result: guard.Result{Kind: guard.FinalFailure, ExternalRef: d.acted.result.ExternalRef}}
		}
		return *d.acted
	}
	switch {
	case !ended:
		return d.keys.failed(guard.Started)
	case isFinished(workErr), workErr == nil && d.acted != nil:
		return d.keys.failed(guard.FinalFailure)
	}
	return answer{err: workErr}
}

// report returns what River is to do with the job.
func (d *delivery) report(ctx context.Context, workErr error) error {
	var actErr error
	if d.acted != nil {
		actErr = d.acted.err
	}
	switch {
	case d.end.receipt != nil:
		return d.reportReceipt(ctx, workErr, actErr)
	case d.end.err == nil:
		// The worker's kind only acts, and it did not.
		return workErr
	case d.permit == nil && d.acted == nil:
		return refused(d.end.err)
	case workErr == nil && actErr == nil, errors.Is(actErr, guard.ErrVoided):
		// The job is not at fault. Its next delivery gets the receipt, is cancelled, or acts under another root.
		return river.JobSnooze(snooze)
	}
	return cmp.Or(workErr, d.end.err)
}

func (d *delivery) reportReceipt(ctx context.Context, workErr, actErr error) error {
	receipt := d.end.receipt
	if receipt.Outcome != ident.Open.String() {
		text, err := protojson.Marshal(receipt)
		if err != nil {
			return err
		}
		if err := river.MetadataSet(ctx, ReceiptKey, json.RawMessage(text)); err != nil {
			return err
		}
	}
	switch {
	case d.end.own == ident.Failed:
		return cmp.Or(workErr, actErr, errReadFailed)
	case d.end.own == 0 && d.keys.isWorkerFailure(receipt):
		return cmp.Or(workErr, actErr)
	}
	err := d.end.unlessDone()
	// A person can see that an effect has happened, but not that a worker has come to its end.
	if err == nil && !d.onlyActs && receipt.SettledBy != "" && receipt.AttemptId != d.finished {
		return river.JobCancel(fmt.Errorf("%s has settled the job's effect as done, so it will not run again, but the "+
			"rest of its worker may not have run; see its receipt %s, and do what is left by hand",
			receipt.SettledBy, receipt.Id))
	}
	if receipt.Outcome == ident.Unknown.String() && workErr != nil {
		// The worker's error is given as text, since River would obey a snooze in it.
		return fmt.Errorf("%w; its worker said: %s", err, workErr.Error())
	}
	if err != nil || actErr != nil {
		// If the effect reported an error and is done, a resolver has found it.
		return err
	}
	return workErr
}

// unlessDone returns nil if the effect is done, and otherwise an error that tells River what to do with the job.
func (e ending) unlessDone() error {
	if e.err != nil {
		return refused(e.err)
	}
	switch cmp.Or(e.own, ident.ParseOutcome(e.receipt.Outcome)) {
	case ident.Committed, ident.Read:
		return nil
	case ident.Failed:
		return errReadFailed
	case ident.Open:
		return river.JobSnooze(snooze)
	case ident.NotProcessed:
		return errSendAgain
	case ident.Refused:
		return river.JobCancel(fmt.Errorf("the upstream refused the job's request; see its receipt %s", e.receipt.Id))
	default:
		return river.JobCancel(fmt.Errorf("the job may have acted, and will not run again: "+
			"its receipt %s is %s; look at the upstream", e.receipt.Id, e.receipt.Outcome))
	}
}

// refused tells River what to do with a job whose effect was not tried.
func refused(err error) error { return refusedFor(reason.Of(err), err) }

func cancels(err error) bool {
	_, found := errors.AsType[*rivertype.JobCancelError](err)
	return found
}

func refusedFor(r reason.Reason, err error) error {
	if cancels(err) {
		return err
	}
	switch {
	case r == reason.Revoked, r == reason.KeyReused:
		return river.JobCancel(err)
	case r.Temporary(), r.Uncertain():
		return river.JobSnooze(snooze)
	}
	// Such as a wrong API key, which can be put right while River retries.
	return err
}

// Token returns the token of the job that is being worked, or "" outside a fenced job.
// With WithParent, it lets a job enqueue others.
func Token(ctx context.Context) string {
	if d, ok := ctx.Value(deliveryKey{}).(*delivery); ok {
		return d.keys.effect.Token
	}
	return ""
}
