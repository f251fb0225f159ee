package temporalguard

import (
	"runtime/debug"
	"slices"

	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/reason"
)

// A workflow can end a child with two kinds of command: a close and a cancellation. This file leads the rarer ways to
// make them through the checks of spare.go. See journal/bugs/temporal/signal-handler-ends-rebound-child.md.

func (c *workflowCalls) checksAllEndings(ctx workflow.Context) bool {
	return c.has(ctx, "rootfence-checks-all-endings", "0.7.0")
}

func (c *workflowCalls) RequestCancelExternalWorkflow(ctx workflow.Context, id, run string) workflow.Future {
	return c.cancelUnlessRevoked(ctx, func(ctx workflow.Context) workflow.Future {
		return c.Next.RequestCancelExternalWorkflow(ctx, id, run)
	})
}

func (c *workflowCalls) RequestCancelExternalWorkflowWithOptions(
	ctx workflow.Context, id, run string, options workflow.CancelExternalWorkflowOptions,
) workflow.Future {
	return c.cancelUnlessRevoked(ctx, func(ctx workflow.Context) workflow.Future {
		return c.Next.RequestCancelExternalWorkflowWithOptions(ctx, id, run, options)
	})
}

// cancelUnlessRevoked covers every id, since it may be that of a grandchild, or of an earlier run's child.
func (c *workflowCalls) cancelUnlessRevoked(
	ctx workflow.Context, send func(workflow.Context) workflow.Future,
) workflow.Future {
	if c.lineage == nil || !c.checksAllEndings(ctx) {
		return send(ctx)
	}
	result, settable := workflow.NewFuture(ctx)
	c.watchCancellations(ctx)
	c.unsentCancellations++
	*c.cancellations = append(*c.cancellations, func(revoked bool) {
		workflow.Go(ctx, func(ctx workflow.Context) {
			if c.unsentCancellations--; revoked {
				settable.SetError(temporal.NewNonRetryableApplicationError(
					"this workflow is revoked, so it may not cancel another", string(reason.Revoked), nil))
				return
			}
			settable.Set(nil, send(ctx).Get(ctx, nil))
		})
	})
	return result
}

func (c *workflowCalls) Go(ctx workflow.Context, name string, run func(workflow.Context)) workflow.Context {
	return c.Next.Go(ctx, name, func(ctx workflow.Context) { c.sparingAtPanic(ctx, func() { run(ctx) }) })
}

func (w *workflowRunner) ExecuteUpdate(ctx workflow.Context, in *interceptor.UpdateInput) (result any, err error) {
	w.calls.sparingAtPanic(ctx, func() { result, err = w.Next.ExecuteUpdate(ctx, in) })
	return result, err
}

type panicState int

const (
	noPanic panicState = iota
	// panicHeld says that a coroutine has panicked, and is asking whether the workflow is revoked.
	panicHeld
	panicGoingOn
)

// sparingAtPanic runs some of the workflow's code. A worker can be set to fail the workflow for a panic, which would
// end its children. So a revoked workflow's panic only fails the task until they have ended. To wait for them instead
// would record commands that mended code does not make.
func (c *workflowCalls) sparingAtPanic(ctx workflow.Context, run func()) {
	var caught any
	func() {
		defer func() {
			if c.panic == panicGoingOn || !c.hasRecordedChild() && len(c.unstarted) == 0 {
				return
			}
			if caught = recover(); caught != nil {
				workflow.GetLogger(ctx).Error("Workflow panic", "Error", caught, "StackTrace", string(debug.Stack()))
			}
		}()
		run()
	}()
	if caught == nil {
		return
	}
	// The SDK lets no coroutine wait while it unwinds.
	c.panic = panicHeld
	c.refuseEarlyClose(ctx)
	if c.checksAllEndings(ctx) {
		ctx, _ = workflow.NewDisconnectedContext(ctx)
		if end, _ := caught.(error); c.hasRecordedChild() && c.closesRevoked(ctx, end) {
			failTask(ctx, "this revoked workflow has panicked, so its task is tried again until its children end")
		}
		c.startOverdueAtPanic(ctx)
	}
	c.panic = panicGoingOn
	panic(caught)
}

// hasRecordedChild reports whether an earlier workflow task has started one of boundChildren.
// A task that fails starts no child, so it would wait for its own children for ever.
func (c *workflowCalls) hasRecordedChild() bool {
	return slices.ContainsFunc(c.boundChildren, func(child *childTap) bool {
		return child.startTask != child.WorkflowInfo().GetCurrentHistoryLength()
	})
}
