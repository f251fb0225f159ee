package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/activity"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/temporalguard"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// step is one line of an agent's script. The tests describe its fields.
type step struct {
	Do       string `json:"do"`
	ID       string `json:"id"`
	Steps    []step `json:"steps"`
	Attempts int32  `json:"attempts"`
	Shielded bool   `json:"shielded"`
}

// agent follows a script, and returns what its activities and children returned.
func agent(ctx workflow.Context, steps []step) (results []string, err error) {
	for i, s := range steps {
		ctx, more := ctx, []string(nil)
		if s.Shielded {
			ctx, _ = workflow.NewDisconnectedContext(ctx)
		}
		retry := &temporal.RetryPolicy{MaximumAttempts: s.Attempts}
		childRetry := &temporal.RetryPolicy{MaximumAttempts: max(s.Attempts, 1)}
		switch s.Do {
		case "signal":
			workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
		case "sleep":
			err = workflow.Sleep(ctx, 24*time.Hour)
		case "fail once":
			if workflow.GetInfo(ctx).Attempt == 1 {
				err = errors.New("a passing failure")
			}
		case "undo":
			err = workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Hour), "undo").Get(ctx, &more)
		case "continue":
			return nil, workflow.NewContinueAsNewError(ctx, agent, steps[i+1:])
		case "child":
			ctx = workflow.WithChildOptions(ctx, workflow.ChildWorkflowOptions{
				WorkflowID: s.ID, RetryPolicy: childRetry,
			})
			err = workflow.ExecuteChildWorkflow(ctx, agent, s.Steps).Get(ctx, &more)
		case "abandon", "detach":
			ctx, _ = workflow.NewDisconnectedContext(workflow.WithChildOptions(ctx, workflow.ChildWorkflowOptions{
				WorkflowID: s.ID, RetryPolicy: childRetry, ParentClosePolicy: enumspb.PARENT_CLOSE_POLICY_ABANDON,
			}))
			if child := workflow.ExecuteChildWorkflow(ctx, agent, s.Steps); s.Do == "abandon" {
				err = child.GetChildWorkflowExecution().Get(ctx, nil)
			}
		case "start":
			ctx = workflow.WithWorkflowID(ctx, s.ID)
			err = workflow.ExecuteChildWorkflow(ctx, agent, s.Steps).GetChildWorkflowExecution().Get(ctx, nil)
		case "scoped":
			scope, cancel := workflow.WithCancel(ctx)
			more, err = agent(scope, s.Steps)
			cancel()
		case "ignore":
			more, _ = agent(ctx, s.Steps)
		case "say":
			more = []string{s.ID}
		case "race", "batch", "brood", "two locals":
			more, err = patterns[s.Do](ctx)
		case "local", "flaky", "gated":
			ctx = workflow.WithLocalActivityOptions(ctx, workflow.LocalActivityOptions{
				StartToCloseTimeout: time.Minute, RetryPolicy: retry,
			})
			err = workflow.ExecuteLocalActivity(ctx, "act", s.Do).Get(ctx, &more)
		default:
			ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{
				StartToCloseTimeout: time.Hour, HeartbeatTimeout: 5 * time.Second, RetryPolicy: retry,
			})
			// A selector takes only the SDK's own futures.
			workflow.NewSelector(ctx).AddFuture(workflow.ExecuteActivity(ctx, "act", s.Do), func(f workflow.Future) {
				err = f.Get(ctx, &more)
			}).Select(ctx)
		}
		if err != nil {
			return nil, err
		}
		results = append(results, more...)
	}
	return results, nil
}

func undo(ctx context.Context) ([]string, error) {
	return []string{fmt.Sprintf("undone with the token %q", temporalguard.Token(ctx))}, nil
}

type tickets struct{ client *client.Client }

// isLive is true until the revoke of the root "sinking" is known to be acknowledged.
func (t tickets) isLive(ctx context.Context) bool {
	found, err := t.client.GetRevocation(ctx, &apiv1.RootEpoch{Root: "sinking", Epoch: 1})
	return err != nil || found.State != "acknowledged"
}

func (t tickets) hasGate(ctx context.Context) bool {
	_, err := t.client.GetRevocation(ctx, &apiv1.RootEpoch{Root: "gate", Epoch: 1})
	return err == nil
}

// file sends heartbeats while it waits, or a stalled disk or an election would use up the activity's attempt.
func (t tickets) file(ctx context.Context, name string) (*apiv1.CommitResponse, error) {
	waiting, stop := context.WithCancel(ctx)
	var beating sync.WaitGroup
	defer beating.Wait()
	defer stop()
	beating.Go(func() { pause.Every(waiting, time.Second/2, func() { activity.RecordHeartbeat(ctx) }) })
	return t.client.Commit(ctx, "tickets", &apiv1.CommitRequest{
		Token: temporalguard.Token(ctx), Key: temporalguard.Key(ctx, name),
	})
}

func (t tickets) act(ctx context.Context, how string) ([]string, error) {
	switch how {
	case "idle":
		return []string{"idle"}, nil
	case "frozen":
		return nil, temporal.NewNonRetryableApplicationError("the customer's account is", "SUSPENDED", nil)
	case "gated":
		for ctx.Err() == nil && !t.hasGate(ctx) {
			time.Sleep(50 * time.Millisecond)
		}
	case "key":
		return []string{temporalguard.Key(ctx, "file")}, nil
	}
	for n := 0; ; n++ {
		activity.RecordHeartbeat(ctx)
		for how == "late" && t.isLive(ctx) {
			activity.RecordHeartbeat(ctx)
			time.Sleep(50 * time.Millisecond)
		}
		if how == "hang" && n > 0 {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		done, err := t.file(ctx, fmt.Sprint("ticket-", n))
		if err != nil {
			return nil, fmt.Errorf("filing a ticket: %w", err)
		}
		if how == "flaky" && !done.Replayed {
			return nil, errors.New("a passing failure")
		}
		if how != "stream" && (how != "hang" || done.Replayed) {
			return []string{fmt.Sprint("replayed=", done.Replayed)}, nil
		}
		time.Sleep(50 * time.Millisecond)
	}
}
