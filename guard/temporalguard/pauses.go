package temporalguard

import (
	"context"
	"errors"
	"time"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/activity"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"
)

// The server does not retry a local activity, so one that meets a suspension is run again after ever longer pauses.
// A long pause is a watch: an activity of the fence's own, which succeeds at the resume. If no worker runs it, it
// times out, as a timer would have fired.

const (
	// watchType is in histories, and a replay compares it.
	watchType = "rootfenceAwaitResume"
	// shortPauses is how many pauses in a row are timers.
	shortPauses = 4
	// maxAnswers bounds the watches that may end a call's pauses early although they had nothing to wait for.
	// Another root's SUSPENDED would end them all.
	maxAnswers = 3

	// unknownActivity is the type of the SDK's failure for an activity that is not registered.
	unknownActivity = "ActivityNotRegisteredError"

	waitSummary = "waiting for rootfence resume"
)

// watchKey holds the header of the watch that is being scheduled.
type watchKey struct{}

func pauseLength(pauses int) time.Duration { return time.Second << min(pauses-1, 9) }

// watches has a run's last watch. Its calls share one, since Temporal limits a run's pending activities.
type watches struct {
	last workflow.Future
	// answered counts the earlier ones that did not time out.
	answered int
}

// pausesFor returns a function that makes the next pause of a call, whose carrier l names.
func (c *workflowCalls) pausesFor(l lineage) func(workflow.Context) error {
	pauses, answers := 0, 0
	return func(ctx workflow.Context) error {
		if pauses++; pauses <= shortPauses || answers == maxAnswers {
			return workflow.Sleep(ctx, pauseLength(pauses))
		}
		watch := c.joinWatch(ctx, l, pauseLength(pauses))
		if err := workflow.Await(ctx, watch.IsReady); err != nil {
			return err
		}
		if wasUnknown(ctx, watch) {
			pauses-- // This worker has begun to take watches meanwhile.
		} else if wasAnswered(ctx, watch) {
			pauses = 0 // A service may learn of the resume a little later.
			if waited := false; watch.Get(ctx, &waited) != nil || !waited {
				answers++
			}
		}
		return nil
	}
}

// joinWatch returns the watch that is under way, or else a new one. That asks for the call's carrier, which is refused
// under a suspension unless it exists. So once a watch has been answered, later ones ask for a new name too.
func (c *workflowCalls) joinWatch(ctx workflow.Context, l lineage, limit time.Duration) workflow.Future {
	w := &c.watches
	if w.last != nil && !w.last.IsReady() {
		return w.last
	}
	if w.last != nil && wasAnswered(ctx, w.last) {
		w.answered++
	}
	retries := &temporal.RetryPolicy{MaximumInterval: 10 * time.Second}
	if (w.last == nil || !wasUnknown(ctx, w.last)) && c.has(ctx, "rootfence-ends-unknown-watch", "0.7.0") {
		// A worker that has just started takes no watch until it runs a workflow, which this failure makes it do.
		// The next watch is retried instead, since a worker that runs only activities fails them all.
		retries.NonRetryableErrorTypes = []string{unknownActivity}
	}
	l.Wait = w.answered
	ctx, _ = workflow.NewDisconnectedContext(workflow.WithValue(ctx, watchKey{}, l))
	w.last = workflow.ExecuteActivity(workflow.WithActivityOptions(ctx, workflow.ActivityOptions{
		TaskQueue:           workflow.GetInfo(ctx).TaskQueueName,
		StartToCloseTimeout: callTimeout, ScheduleToCloseTimeout: limit,
		RetryPolicy: retries,
		Summary:     waitSummary,
	}), watchType)
	return w.last
}

// wasAnswered takes a watch that is ready. Another interceptor may have wrapped it, so outcomeOf cannot read it.
func wasAnswered(ctx workflow.Context, watch workflow.Future) bool {
	failure, ok := errors.AsType[*temporal.ActivityError](watch.Get(ctx, nil))
	return !ok || failure.RetryState() != enumspb.RETRY_STATE_TIMEOUT && !wasUnknown(ctx, watch)
}

// wasUnknown reports whether a watch has ended early, at a worker that does not take watches.
func wasUnknown(ctx workflow.Context, watch workflow.Future) bool {
	failure, ok := errors.AsType[*temporal.ActivityError](watch.Get(ctx, nil))
	if !ok || failure.RetryState() != enumspb.RETRY_STATE_NON_RETRYABLE_FAILURE {
		return false
	}
	cause, ok := errors.AsType[*temporal.ApplicationError](failure)
	return ok && cause.Type() == unknownActivity
}

// registerWatch lets this worker take watches, which activityRunner then runs. Only a workflow can reach the registry.
func registerWatch(ctx workflow.Context) {
	env, _ := environmentOf(ctx)
	env.GetRegistry().RegisterActivityWithOptions(rootfenceAwaitResume,
		activity.RegisterOptions{Name: watchType, DisableAlreadyRegisteredCheck: true})
}

func rootfenceAwaitResume(context.Context) (waited bool, _ error) { return false, nil }
