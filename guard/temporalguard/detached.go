package temporalguard

import (
	"errors"
	"fmt"
	"slices"

	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/reason"
)

// A child with the close policy ABANDON is detached. Its parent may close in any later workflow task, which would lose
// a start that is still held back. So the child gets its carrier in the task that starts it, or else that task fails.
// The task that is tried again has all the events that came meanwhile, and may now close the run too, which is refused.
// See journal/a-detached-child-starts-in-its-task.md.

// These are the reasons for a failed task, which a history shows.
const (
	noCarrier  = "rootfence has given a detached child no carrier yet, so this task is tried again"
	earlyClose = "this workflow would close before its detached child has started, and Temporal would drop that " +
		"child; await the child's start before closing, or cancel the workflow"
)

// detachesInTask reports whether the next detached child follows that rule, which those in earlier histories do not.
// The SDK keeps a replay's answer for the rest of the run, so each such child changes the name that is asked about.
func (c *workflowCalls) detachesInTask(ctx workflow.Context) bool {
	has := c.has(ctx, fmt.Sprint("rootfence-detach-", c.earlierDetached), "0.8.0")
	if !has {
		c.earlierDetached++
	}
	return has
}

// spawnInTask returns a detached child's own lineage, or a refusal that will not pass.
func (c *workflowCalls) spawnInTask(ctx workflow.Context, id, carrier string) (own *lineage, err error) {
	err = workflow.ExecuteLocalActivity(withinTask(ctx), c.fence.rootfenceSpawnChild, *c.lineage, id, carrier).
		Get(ctx, &own)
	if err != nil && ctx.Err() == nil && !isFinal(err) {
		workflow.GetLogger(ctx).Warn(noCarrier, "Child", id, "Error", err)
		failTask(ctx, noCarrier)
	}
	return own, err
}

// isFinal reports whether endRetries has marked an activity's failure as one that no wait will end.
func isFinal(err error) bool {
	failure, ok := errors.AsType[*temporal.ApplicationError](err)
	return ok && failure.NonRetryable() && failure.Type() != string(reason.Suspended)
}

// refuseEarlyClose fails the task of a run that is about to close, if that would lose a detached child.
// To stay open for the child's start instead would accept signals that the workflow's code will never read.
func (c *workflowCalls) refuseEarlyClose(ctx workflow.Context) {
	isWanted := func(child *childTap) bool { return child.ctx.Err() == nil }
	if slices.ContainsFunc(c.unstarted, isWanted) && c.runContext.Err() == nil && c.phase != closing &&
		!workflow.IsReplaying(ctx) {
		failTask(ctx, earlyClose)
	}
}
