package temporalguard

import (
	"context"
	"slices"
	"testing"

	commonpb "go.temporal.io/api/common/v1"
	workflowpb "go.temporal.io/api/workflow/v1"
	"go.temporal.io/api/workflowservice/v1"
	temporalclient "go.temporal.io/sdk/client"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// pendingServer has one run, with those activities.
type pendingServer struct {
	temporalclient.Client
	pending   []*workflowpb.PendingActivityInfo
	completed []string
}

func (p *pendingServer) DescribeWorkflow(
	context.Context, string, string,
) (*temporalclient.WorkflowExecutionDescription, error) {
	raw := &workflowservice.DescribeWorkflowExecutionResponse{PendingActivities: p.pending}
	return &temporalclient.WorkflowExecutionDescription{RawResponse: raw}, nil
}

func (p *pendingServer) CompleteActivityByID(_ context.Context, _, _, _, id string, _ any, _ error) error {
	p.completed = append(p.completed, id)
	return nil
}

func TestOnlyAResumeEndsAWatchThatNoWorkerHasTaken(t *testing.T) {
	watch := &commonpb.ActivityType{Name: watchType}
	server := &pendingServer{pending: []*workflowpb.PendingActivityInfo{
		{ActivityId: "own", ActivityType: &commonpb.ActivityType{Name: "Pay"}, Attempt: 1},
		{ActivityId: "taken", ActivityType: watch, Attempt: 1, LastStartedTime: timestamppb.Now()},
		{ActivityId: "untaken", ActivityType: watch, Attempt: 1},
	}}
	s := sweeper{temporal: server, wakesLeft: map[run]int{}}
	active, suspended, unheard := withdrawn{active: true}, withdrawn{suspended: true}, withdrawn{}
	for i, sweep := range []struct {
		root      withdrawn
		completed int
	}{{active, 0}, {suspended, 0}, {unheard, 0}, {active, 1}, {active, 2}, {active, 2}} {
		if err := s.wakeIfResumed(t.Context(), run{"w", "r"}, sweep.root); err != nil {
			t.Fatal(err)
		}
		if want := slices.Repeat([]string{"untaken"}, sweep.completed); !slices.Equal(server.completed, want) {
			t.Fatalf("after sweep %d it has completed %q, want %q", i, server.completed, want)
		}
	}
}
