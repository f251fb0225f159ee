package riverguard

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/rivertype"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

const snooze = time.Second

var (
	errPanicked  = errors.New("the job panicked")
	errExchanged = errors.New("the worker exchanged its permit for a voidable one")
)

// delivery is one time that River hands out a job.
type delivery struct {
	keys keys
	// permit is held while the worker runs, unless its kind only acts, or until Act exchanges it.
	permit    *permit
	calledAct bool
	// answer is set once the effect has been tried, by Act or else by the worker as a whole.
	answer *answer
	end    ending
}

type deliveryKey struct{}

// Work runs the job's worker under a permit. If the worker never calls Act, what it returns settles the permit:
// nil commits, guard.NotDone fails, and any other error or a panic leaves the outcome unknown.
// An error from an unanswered network call leaves the permit open too.
// River may then run the job again, unless the error is guard.ResultLost.
func (m *Middleware) Work(ctx context.Context, job *rivertype.JobRow, work func(context.Context) error) error {
	if m.exempts(job.Kind) {
		return work(ctx)
	}
	if m.Guard == nil {
		return errors.New("riverguard.Middleware has no Guard; set it in a client that works jobs")
	}
	c, usedKeys, err := readMetadata(job)
	if err != nil {
		return err
	}
	effect := guard.Effect{Token: c.Token, Payload: job.EncodedArgs, Operation: job.Kind}
	d := &delivery{keys: keys{m.Guard, effect, usedKeys}}
	defer func() {
		if d.keys.used > usedKeys {
			_ = river.MetadataSet(ctx, usedKeysKey, d.keys.used) // Without it, the next delivery asks the sink.
		}
	}()
	if !slices.Contains(m.OnlyAct, job.Kind) {
		d.permit, d.end = d.keys.open(ctx)
		if d.permit == nil {
			return d.report(ctx, nil)
		}
	}
	return d.report(ctx, d.run(ctx, work))
}

// run calls the worker, and settles the permit that it still holds, also if it panics.
func (d *delivery) run(ctx context.Context, work func(context.Context) error) (workErr error) {
	workErr = errPanicked
	defer func() {
		if d.permit == nil {
			return
		}
		if d.answer == nil {
			d.answer = new(lastWord(workErr))
		}
		d.end = d.permit.settle(*d.answer)
		if d.answer.leftOpen() {
			// A revoke waits for this permit, and the job does not.
			d.keys.used++
		}
	}()
	return work(context.WithValue(ctx, deliveryKey{}, d))
}

// report returns what River is to do with the job.
func (d *delivery) report(ctx context.Context, workErr error) error {
	switch {
	case d.end.receipt != nil:
		return d.reportReceipt(ctx, workErr)
	case d.end.err == nil:
		// The worker's kind only acts, and it did not.
		return workErr
	case d.answer == nil:
		return refused(d.end.err)
	case d.answer.err == nil, errors.Is(d.answer.err, guard.ErrVoided):
		// The job is not at fault. Its next delivery gets the receipt, is cancelled, or acts under another root.
		return river.JobSnooze(snooze)
	}
	return cmp.Or(workErr, d.end.err)
}

func (d *delivery) reportReceipt(ctx context.Context, workErr error) error {
	receipt := d.end.receipt
	if receipt.Outcome == ident.Open.String() {
		return d.end.unlessDone()
	}
	text, err := protojson.Marshal(receipt)
	if err != nil {
		return err
	}
	if err := river.MetadataSet(ctx, ReceiptKey, json.RawMessage(text)); err != nil {
		return err
	}
	if isWorkerFailure(receipt) {
		return cmp.Or(workErr, d.answer.err)
	}
	if err := d.end.unlessDone(); err != nil {
		if receipt.Outcome == ident.NotProcessed.String() {
			return cmp.Or(workErr, err)
		}
		return err
	}
	if d.answer != nil && d.answer.err != nil {
		// The effect reported an error, but a resolver found it.
		return nil //nolint:nilerr // The job is done.
	}
	return workErr
}

// unlessDone returns nil if the effect is done, and otherwise an error that tells River what to do with the job.
func (e ending) unlessDone() error {
	if e.err != nil {
		return refused(e.err)
	}
	switch ident.ParseOutcome(e.receipt.Outcome) {
	case ident.Committed, ident.Read:
		return nil
	case ident.Open:
		return river.JobSnooze(snooze)
	case ident.NotProcessed:
		return errors.New("the upstream asked for the job's request to be sent again")
	case ident.Refused:
		return river.JobCancel(fmt.Errorf("the upstream refused the job's request; see its receipt %s", e.receipt.Id))
	default:
		return river.JobCancel(fmt.Errorf("the job may have acted, and will not run again: "+
			"its receipt %s is %s; look at the upstream", e.receipt.Id, e.receipt.Outcome))
	}
}

// refused tells River what to do with a job whose effect was not tried.
func refused(err error) error {
	switch r := reason.Of(err); {
	case r == reason.Revoked, r == reason.KeyReused:
		return river.JobCancel(err)
	case r.Temporary(), r.Uncertain():
		return river.JobSnooze(snooze)
	}
	// Such as a wrong API key, which can be put right while River retries.
	return err
}

// Act lets a worker name its effect, at most once, from its own goroutine. The upstream gets the
// attempt and the job's arguments. Its answer settles the permit, whatever the worker then returns,
// and its result is kept in the receipt. Nothing else that the worker does is fenced.
//
// If the upstream is a guard.Resolver too, as a transaction of pgguard is, the attempt is voidable.
// Act may then be refused, or find the effect done. The worker should return Act's error.
func Act(ctx context.Context, upstream guard.Upstream) error {
	d, ok := ctx.Value(deliveryKey{}).(*delivery)
	switch {
	case !ok:
		return errors.New("riverguard.Act was called outside a fenced job; " +
			"add riverguard.Middleware to the client that works it")
	case d.calledAct:
		return errors.New("riverguard.Act was called twice; a job is one effect, so insert another for the next")
	}
	d.calledAct = true
	if d.permit != nil && !d.keys.effect.For(upstream).Voidable {
		return d.try(ctx, upstream, d.permit.attempt).err
	}
	if d.permit != nil {
		// Whether an attempt is voidable is fixed when it is admitted.
		// If this settlement is not confirmed, the key is still in progress, and the job is snoozed.
		d.permit.settle(answer{err: guard.NotDone(errExchanged)})
		d.permit = nil
	}
	// If the worker recovers from the upstream's panic, this stands.
	d.end = ending{err: errPanicked}
	d.end = d.keys.do(ctx, upstream, func(ctx context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
		a := d.try(ctx, upstream, attempt)
		return a.result, a.err
	})
	if d.answer == nil {
		return d.end.unlessDone()
	}
	return d.answer.err
}

// try calls the upstream, and keeps its answer.
func (d *delivery) try(ctx context.Context, upstream guard.Upstream, attempt guard.Attempt) answer {
	// A worker that recovers from the upstream's panic must not commit the permit.
	d.answer = &answer{err: errPanicked}
	result, err := upstream.Act(ctx, attempt, d.keys.effect.Payload)
	*d.answer = answer{result, err}
	_, snoozes := errors.AsType[*rivertype.JobSnoozeError](err)
	_, cancels := errors.AsType[*rivertype.JobCancelError](err)
	if snoozes || cancels {
		// Only the worker's own code makes these.
		*d.answer = lastWord(err)
	}
	return *d.answer
}

// Token returns the token of the job that is being worked, or "" outside a fenced job.
// With WithParent, it lets a job enqueue others.
func Token(ctx context.Context) string {
	if d, ok := ctx.Value(deliveryKey{}).(*delivery); ok {
		return d.keys.effect.Token
	}
	return ""
}
