package temporalguard

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	commonpb "go.temporal.io/api/common/v1"
	"go.temporal.io/sdk/internalbindings"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/reason"
)

// A revoked workflow must not end a child that was rebound. So it neither cancels its children nor closes before
// them, and the sweeper judges each child by its own carrier. See journal/steps-move-with-their-parent.md.

// asksFirstChange marks the runs that ask the cluster before they cancel a child. Release 0.6.0 began that.
const asksFirstChange = "rootfence-asks-before-cancel"

// RequestCancelChildWorkflow holds the request back, since the workflow may be revoked and not know it yet.
// The SDK may call it outside every coroutine, so watchCancellations does the asking.
func (t *childTap) RequestCancelChildWorkflow(namespace, workflowID, why string) {
	send := func() { t.environment.RequestCancelChildWorkflow(namespace, workflowID, why) }
	switch {
	case t.GetCancellationReason() == cancelReason:
	case t.GetVersion(asksFirstChange, workflow.DefaultVersion, 1, nil) == workflow.DefaultVersion:
		send()
	default:
		*t.calls.cancellations = append(*t.calls.cancellations, func(revoked bool) {
			if t.running && !revoked {
				send()
			}
		})
	}
}

// watchCancellations starts the run's one coroutine that sends or drops the cancellations that are held back.
func (c *workflowCalls) watchCancellations(ctx workflow.Context) {
	if c.cancellations != nil {
		return
	}
	held := new([]func(revoked bool))
	c.cancellations = held
	ctx, _ = workflow.NewDisconnectedContext(ctx)
	workflow.Go(ctx, func(ctx workflow.Context) {
		for workflow.Await(ctx, func() bool { return len(*held) > 0 }) == nil {
			revoked := c.isRevoked(ctx, func() bool { return c.metRevoked })
			for _, decide := range *held {
				decide(revoked)
			}
			*held = nil
		}
	})
}

// spareChildren keeps a revoked workflow open until its children have ended, since its close would end them too.
// A live one must close in this workflow task, or it would accept signals that its code will never read.
func (c *workflowCalls) spareChildren(ctx workflow.Context, end error) {
	if c.cancellations == nil {
		return
	}
	ctx, _ = workflow.NewDisconnectedContext(ctx)
	c.startOverdue(ctx)
	_ = workflow.Await(ctx, func() bool { return len(*c.cancellations)+c.unsentCancellations == 0 })
	if len(c.boundChildren) > 0 && c.closesRevoked(ctx, end) {
		_ = workflow.Await(ctx, func() bool { return len(c.boundChildren) == 0 })
	}
}

// closesRevoked reports whether a workflow that is about to close with that error is revoked.
func (c *workflowCalls) closesRevoked(ctx workflow.Context, end error) bool {
	env, _ := environmentOf(ctx)
	metRevoked := func() bool {
		return saysRevoked(end) ||
			c.metRevoked && workflow.GetVersion(ctx, asksFirstChange, workflow.DefaultVersion, 1) == 1
	}
	return env.GetCancellationReason() == cancelReason || c.keepsOrder(ctx) && c.isRevoked(ctx, metRevoked)
}

// isRevoked asks the cluster once, within this workflow task. With no answer, a workflow that has not met
// REVOKED does its task again.
func (c *workflowCalls) isRevoked(ctx workflow.Context, metRevoked func() bool) (revoked bool) {
	ctx = withinTask(ctx)
	if workflow.ExecuteLocalActivity(ctx, c.fence.rootfenceIsRevoked, *c.lineage).Get(ctx, &revoked) == nil {
		return revoked
	}
	// Only release 0.5.0 has completed a task without knowing, and that must replay as it ran.
	if revoked = metRevoked(); !revoked && !workflow.IsReplaying(ctx) {
		failTask(ctx, "rootfence did not say whether this workflow is revoked, so its task is tried again")
	}
	return revoked
}

// withinTask returns a context whose local activity is the fence's own, and ends in this workflow task.
func withinTask(ctx workflow.Context) workflow.Context {
	return workflow.WithLocalActivityOptions(forOwnActivity(ctx), workflow.LocalActivityOptions{
		ScheduleToCloseTimeout: workflow.GetInfo(ctx).WorkflowTaskTimeout / 4,
		RetryPolicy:            &temporal.RetryPolicy{MaximumAttempts: 1},
	})
}

// failTask has Temporal discard this workflow task and try it again, together with any signal that has come since.
// It makes a command that the server refuses for having no timeout, since a panic can be set to fail the workflow.
// See journal/bugs/temporal/temporal-outage-ends-rebound-child.md.
func failTask(ctx workflow.Context, why string) {
	var refused internalbindings.ExecuteActivityParams
	refused.TaskQueueName = workflow.GetInfo(ctx).TaskQueueName
	refused.ActivityType.Name = why
	env, _ := environmentOf(ctx)
	env.ExecuteActivity(refused, func(*commonpb.Payloads, error) {})
	blockForGood(ctx)
}

func blockForGood(ctx workflow.Context) {
	ctx, _ = workflow.NewDisconnectedContext(ctx)
	_ = workflow.Await(ctx, func() bool { return false })
}

func (c *workflowCalls) noteFailure(err error) { c.metRevoked = c.metRevoked || saysRevoked(err) }

func saysRevoked(err error) bool {
	failure, ok := errors.AsType[*temporal.ApplicationError](err)
	return ok && failure.Type() == string(reason.Revoked)
}

// rootfenceIsRevoked reports whether the workflow's carrier has ended. Its name is in histories.
func (f *Fence) rootfenceIsRevoked(ctx context.Context, l lineage) (bool, error) {
	text, err := f.workflowToken(ctx, l)
	if err == nil {
		if err = f.checkHeld(ctx, text, f.withdrawnBy); !isAnswer(err) && !mayPass(err) {
			// The worker's key is refused. A spawn needs none, and a new name is refused after a revoke.
			_, err = f.spawn(ctx, text, "asked "+rand.Text(), probeKind)
		}
	}
	if !isAnswer(err) {
		return false, err
	}
	return errors.Is(err, reason.Revoked), nil
}

// isAnswer reports whether an error, or nil, settles if a workflow is revoked.
// A workflow whose token can never work has no child that could act either.
func isAnswer(err error) bool {
	answers := []error{reason.Revoked, reason.Suspended, reason.TooLarge, errTokenEnded, errCopied}
	return err == nil || slices.ContainsFunc(answers, func(answer error) bool { return errors.Is(err, answer) })
}
