package temporalguard

import (
	"errors"
	"fmt"
	"time"

	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/reason"
)

// InterceptWorkflow implements Temporal's interface.
func (f *Fence) InterceptWorkflow(
	_ workflow.Context, next interceptor.WorkflowInboundInterceptor,
) interceptor.WorkflowInboundInterceptor {
	return &workflowRunner{interceptor.WorkflowInboundInterceptorBase{Next: next}, workflowCalls{fence: f}}
}

type workflowRunner struct {
	interceptor.WorkflowInboundInterceptorBase
	calls workflowCalls
}

func (w *workflowRunner) Init(next interceptor.WorkflowOutboundInterceptor) error {
	w.calls.Next = next
	return w.Next.Init(&w.calls)
}

func (w *workflowRunner) ExecuteWorkflow(ctx workflow.Context, in *interceptor.ExecuteWorkflowInput) (any, error) {
	l, err := readLineage(interceptor.WorkflowHeader(ctx))
	if err != nil {
		return nil, temporal.NewNonRetryableApplicationError(err.Error(), string(reason.Invalid), nil)
	}
	if l != nil {
		w.calls.lineage = new(l.at(workflow.GetInfo(ctx).WorkflowExecution.ID))
	}
	return w.Next.ExecuteWorkflow(ctx, in)
}

// workflowCalls passes the lineage to all that a workflow starts. A change to the commands that it makes breaks the
// replay of running workflows.
type workflowCalls struct {
	interceptor.WorkflowOutboundInterceptorBase
	fence *Fence
	// lineage is nil in a workflow that was started without a parent.
	lineage *lineage
	// These count those of this run. Temporal's own ids can be chosen, and used again.
	activities, children int
}

func (c *workflowCalls) NewContinueAsNewError(ctx workflow.Context, fn any, args ...any) error {
	return c.passOn(c.Next.NewContinueAsNewError(ctx, fn, args...))
}

func (c *workflowCalls) NewContinueAsNewErrorWithOptions(
	ctx workflow.Context, options workflow.ContinueAsNewErrorOptions, fn any, args ...any,
) error {
	return c.passOn(c.Next.NewContinueAsNewErrorWithOptions(ctx, options, fn, args...))
}

func (c *workflowCalls) passOn(err error) error {
	if next, ok := errors.AsType[*workflow.ContinueAsNewError](err); ok && c.lineage != nil {
		c.lineage.write(next.Header.Fields)
	}
	return err
}

// ExecuteActivity waits out a suspension with a second activity of the same type, which the worker does not run.
// The server retries that one, so a wait of any length adds the same few events to the history.
func (c *workflowCalls) ExecuteActivity(ctx workflow.Context, name string, args ...any) workflow.Future {
	if c.lineage == nil {
		return c.Next.ExecuteActivity(ctx, name, args...)
	}
	l := c.nextActivity(ctx, name)
	schedule := func(ctx workflow.Context, wait int) workflow.Future {
		l.Wait = wait
		l.write(interceptor.WorkflowHeader(ctx))
		return c.Next.ExecuteActivity(ctx, name, args...)
	}
	run := func(ctx workflow.Context) workflow.Future { return schedule(ctx, 0) }
	return untilResumed(ctx, run, func(ctx workflow.Context, waits int) error {
		return schedule(workflow.WithActivityOptions(ctx, workflow.ActivityOptions{
			TaskQueue:           workflow.GetActivityOptions(ctx).TaskQueue,
			StartToCloseTimeout: callTimeout,
			RetryPolicy:         &temporal.RetryPolicy{MaximumInterval: 10 * time.Second},
			Summary:             "waiting for rootfence resume",
		}), waits).Get(ctx, nil)
	})
}

// ExecuteLocalActivity waits out a suspension with timers, since the server does not retry local activities.
func (c *workflowCalls) ExecuteLocalActivity(ctx workflow.Context, name string, args ...any) workflow.Future {
	if c.lineage == nil || ctx.Value(ownActivityKey{}) != nil {
		return c.Next.ExecuteLocalActivity(ctx, name, args...)
	}
	l := c.nextActivity(ctx, name)
	run := func(ctx workflow.Context) workflow.Future {
		l.write(interceptor.WorkflowHeader(ctx))
		return c.Next.ExecuteLocalActivity(ctx, name, args...)
	}
	return untilResumed(ctx, run, nil)
}

func (c *workflowCalls) nextActivity(ctx workflow.Context, name string) lineage {
	c.activities++
	l := *c.lineage
	l.Activity = fmt.Sprintf("%s %s/%d", name, runID(ctx), c.activities)
	return l
}

// runID changes at a reset, so what a workflow does again after one has new carriers, and is no replay.
// It must therefore reach a command only through a header, which no replay compares, or through a recorded result.
func runID(ctx workflow.Context) string { return workflow.GetInfo(ctx).WorkflowExecution.RunID }

// untilResumed runs an activity at once, and again for as long as it fails with SUSPENDED. In between come a pause and
// then wait, unless that is nil. Without the pause, another root's SUSPENDED would fill the history within minutes.
func untilResumed(
	ctx workflow.Context, run func(workflow.Context) workflow.Future, wait func(workflow.Context, int) error,
) workflow.Future {
	attempt := run(ctx)
	result, settable := workflow.NewFuture(ctx)
	workflow.Go(ctx, func(ctx workflow.Context) {
		for waits := 1; isSuspended(attempt.Get(ctx, nil)); waits++ {
			err := workflow.Sleep(ctx, time.Second<<min(waits-1, 9))
			if err == nil && wait != nil {
				err = wait(ctx, waits)
			}
			if err != nil {
				settable.SetError(err)
				return
			}
			attempt = run(ctx)
		}
		settable.Chain(attempt)
	})
	return result
}

func isSuspended(err error) bool {
	failure, ok := errors.AsType[*temporal.ApplicationError](err)
	return ok && failure.Type() == string(reason.Suspended)
}
