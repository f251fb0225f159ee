package temporalguard

import (
	"context"
	"testing"
	"time"

	"go.temporal.io/sdk/activity"
	"go.temporal.io/sdk/testsuite"
	"go.temporal.io/sdk/workflow"
)

func TestOnlyWatchesThatDidNotWaitAreCounted(t *testing.T) {
	const rounds = maxAnswers + 2
	for waited, want := range map[bool]int{true: rounds, false: maxAnswers} {
		env, watched := new(testsuite.WorkflowTestSuite).NewTestWorkflowEnvironment(), 0
		env.SetTestTimeout(5 * time.Minute)
		env.RegisterActivityWithOptions(func(context.Context) (bool, error) {
			watched++
			return waited, nil
		}, activity.RegisterOptions{Name: watchType})
		env.ExecuteWorkflow(func(ctx workflow.Context) error {
			pause := new(workflowCalls).pausesFor(lineage{})
			for range rounds * (shortPauses + 1) {
				if err := pause(ctx); err != nil {
					return err
				}
			}
			return nil
		})
		if err := env.GetWorkflowError(); err != nil || watched != want {
			t.Errorf("with waited %v, %d pauses were watches, want %d (%v)", waited, watched, want, err)
		}
	}
}
