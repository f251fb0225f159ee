package temporalguard

import (
	"context"

	workflowpb "go.temporal.io/api/workflow/v1"
)

// A task queue may have no worker that takes watches. So the sweeper ends such a watch when it sees the root resumed.

// wakes is how many sweeps look for a watch after a resume. A call that was refused just before may begin one late.
const wakes = 2

// wakeIfResumed takes what this sweep has heard of the run's root, which is nothing if the answer is outstanding.
func (s *sweeper) wakeIfResumed(ctx context.Context, r run, root withdrawn) error {
	switch {
	case root.suspended:
		s.wakesLeft[r] = wakes
	case root.active && s.wakesLeft[r] > 0:
		if err := s.endWatch(ctx, r); err != nil {
			return err
		}
		s.wakesLeft[r]--
	}
	return nil
}

// endWatch gives the watch no result, since the workflow's converter may be unable to read one from this client.
func (s *sweeper) endWatch(ctx context.Context, r run) error {
	found, err := s.temporal.DescribeWorkflow(ctx, r.workflowID, r.runID)
	if err != nil {
		return err
	}
	for _, pending := range found.RawResponse.GetPendingActivities() {
		if id := pending.ActivityId; isUntakenWatch(pending) {
			return s.temporal.CompleteActivityByID(ctx, s.namespace, r.workflowID, r.runID, id, nil, nil)
		}
	}
	return nil
}

func isUntakenWatch(pending *workflowpb.PendingActivityInfo) bool {
	neverStarted := pending.Attempt <= 1 && pending.LastStartedTime == nil
	return pending.GetActivityType().GetName() == watchType &&
		(neverStarted || pending.GetLastFailure().GetApplicationFailureInfo().GetType() == unknownActivity)
}
