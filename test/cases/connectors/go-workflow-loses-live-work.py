# mark: fixed
"""However a Go workflow ends or waits, it loses no live work. The scenes are those of endingsrig.

The worker fails a workflow that panics, and has no cache, so it replays the history for every task.
"""

import rig as parts
from endingsrig import GO_MEND, endings, verdict

GO = """package main

import (
	"context"
	"os"
	"strings"
	"time"

	"go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child, Batch}
var activities = []any{Read, Send}

func Child(ctx workflow.Context) error {
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{}).Get(ctx, nil)
}

func Parent(ctx workflow.Context, how string) error {
	options := workflow.ChildWorkflowOptions{WorkflowID: workflow.GetInfo(ctx).WorkflowExecution.ID + " child"}
	if how == "detach" {
		workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
		options.ParentClosePolicy = enums.PARENT_CLOSE_POLICY_ABANDON
	}
	child := workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	mend(ctx, child)
	switch how {
	case "cancel":
		return workflow.RequestCancelExternalWorkflow(ctx, options.WorkflowID, "").Get(ctx, nil)
	case "aside":
		panicked := false
		workflow.Go(ctx, func(workflow.Context) { panicked = true; panic("aside") })
		return workflow.Await(ctx, func() bool { return panicked })
	}
	return nil
}

func Read(context.Context) error { return nil }

func Send(ctx context.Context, _ string) error {
	for _, err := os.Stat(os.Getenv("EFFECTS") + ".go"); err != nil; _, err = os.Stat(os.Getenv("EFFECTS") + ".go") {
		time.Sleep(5 * time.Millisecond)
	}
	_, err := Pay(ctx, Payment{})
	return err
}

func Batch(ctx workflow.Context, size int) error {
	ctx = workflow.WithStartToCloseTimeout(ctx, time.Hour)
	var sends []workflow.Future
	for range 12 {
		if err := workflow.ExecuteActivity(ctx, Read).Get(ctx, nil); err != nil {
			return err
		}
		sends = append(sends, workflow.ExecuteActivity(ctx, Send, strings.Repeat("x", size)))
	}
	for _, send := range sends {
		if err := send.Get(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}
"""


def body(rig):
    failing = "worker.Options{WorkflowPanicPolicy: worker.FailWorkflow, DeadlockDetectionTimeout: time.Minute, "
    parts.GO_WORKER = parts.GO_WORKER.replace("worker.Options{", failing)
    rig.temporal_server()
    workers = rig.build_go(GO + GO_MEND)
    workers.work(NO_CACHE="1", NO_SWEEP="1")
    return verdict(endings(rig, workers))


parts.main(body)
