package temporalguard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// ownTokenChange marks the runs that spawn their children's carriers. Earlier histories lack those commands.
const ownTokenChange = "rootfence-child-token"

// ownActivityKey marks the context of the interceptor's own local activity, which is no carrier.
type ownActivityKey struct{}

// ExecuteChildWorkflow spawns the child's carrier first, so that each of its runs finds its own token in its header.
// It blocks meanwhile, since only the SDK can make a future that a selector takes.
func (c *workflowCalls) ExecuteChildWorkflow(
	ctx workflow.Context, name string, args ...any,
) workflow.ChildWorkflowFuture {
	if c.lineage == nil {
		return c.Next.ExecuteChildWorkflow(ctx, name, args...)
	}
	l := *c.lineage
	if workflow.GetVersion(ctx, ownTokenChange, workflow.DefaultVersion, 1) == 1 {
		c.children++
		id := cmp.Or(workflow.GetChildWorkflowOptions(ctx).WorkflowID, fmt.Sprint(runID(ctx), "_child_", c.children))
		// It fails only if the context is cancelled, and the SDK then starts no child.
		if own, err := c.awaitChildsCarrier(ctx, id); err == nil {
			l, ctx = own, workflow.WithWorkflowID(ctx, own.Workflows[len(own.Workflows)-1])
		}
	}
	l.write(interceptor.WorkflowHeader(ctx))
	return c.Next.ExecuteChildWorkflow(ctx, name, args...)
}

func (c *workflowCalls) awaitChildsCarrier(ctx workflow.Context, id string) (own lineage, err error) {
	const forEver = 100 * 365 * 24 * time.Hour
	ctx = workflow.WithValue(ctx, ownActivityKey{}, true)
	ctx = workflow.WithLocalActivityOptions(ctx, workflow.LocalActivityOptions{
		StartToCloseTimeout: 2 * callTimeout, ScheduleToCloseTimeout: forEver,
		RetryPolicy: &temporal.RetryPolicy{MaximumInterval: time.Minute},
	})
	spawn := func(ctx workflow.Context) workflow.Future {
		return workflow.ExecuteLocalActivity(ctx, c.fence.rootfenceSpawnChild,
			lineage{Sealed: c.lineage.Sealed, Workflows: slices.Concat(c.lineage.Workflows, []string{id})})
	}
	err = untilResumed(ctx, spawn, nil).Get(ctx, &own)
	return own, err
}

// rootfenceSpawnChild returns the child's own lineage. Its name is in histories, and a replay compares it.
func (f *Fence) rootfenceSpawnChild(ctx context.Context, child lineage) (lineage, error) {
	last := len(child.Workflows) - 1
	text, err := f.workflowToken(ctx, lineage{Sealed: child.Sealed, Workflows: child.Workflows[:last]})
	if err == nil {
		text, err = f.spawnLive(ctx, text, child.Workflows[last])
	}
	switch {
	case errors.Is(err, reason.Revoked), errors.Is(err, reason.TooLarge):
		// The child starts with no carrier, and its activities meet the same refusal.
		return child, nil
	case err != nil:
		return child, endRetries(err)
	}
	return lineage{Sealed: f.seal(text), Workflows: child.Workflows[last:]}, nil
}

// spawnLive returns a carrier for the parent's child with that id. A parent that was rebound may have used the id
// before, for a child that has ended with its root.
func (f *Fence) spawnLive(ctx context.Context, parent, id string) (string, error) {
	for name := id; ; {
		text, err := f.spawn(ctx, parent, name, workflowKind)
		if err != nil {
			return "", err
		}
		switch err := f.checkHeld(ctx, text, f.isCut); reason.Of(err) {
		case "", reason.Unauthenticated, reason.Forbidden: // A worker without the auditor's key cannot tell.
			return text, nil
		case reason.Revoked:
			ended, _ := token.Parse(text) // checkHeld has parsed it.
			name = fmt.Sprint(id, " after ", ended.Carrier)
		default:
			return "", err
		}
	}
}
