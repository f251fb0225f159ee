package temporalguard

import (
	"slices"

	"go.temporal.io/sdk/workflow"
)

// startOverdue starts the children with the policy ABANDON that only a suspension has kept from starting, since the
// run's close would lose them. They get their carriers after the resume, and their activities wait for that.
// To stay open until the resume would accept signals that the workflow's code will never read.
func (c *workflowCalls) startOverdue(ctx workflow.Context) {
	if len(c.overdue) == 0 || !c.has(ctx, "rootfence-starts-detached", "0.7.0") {
		return
	}
	c.phase = closing
	// Another child's spawn may be refused meanwhile.
	held := func() int { return slices.IndexFunc(c.overdue, func(child *childTap) bool { return !child.released }) }
	for workflow.Await(ctx, func() bool { return len(c.overdue) == 0 || held() >= 0 }) == nil && held() >= 0 {
		c.overdue[held()].startNow(ctx)
	}
}

func (t *childTap) noteOverdue() {
	if t.detached && !t.released && !slices.Contains(t.calls.overdue, t) {
		t.calls.overdue = append(t.calls.overdue, t)
	}
}

func (t *childTap) noteStartEnded() {
	t.calls.overdue = t.removeFrom(t.calls.overdue)
}
