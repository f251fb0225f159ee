# mark: fixed
"""With Temporal's default policy a panic fails only the task, so mended code must be able to go on.

A parent with a rebound child panics at REVOKED. The mended code sleeps and returns. With --control it has no child.
"""

import rig as parts
from endingsrig import has_event

GO = """package main

import (
	"os"
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child}

func Child(ctx workflow.Context) error {
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	return nil
}

func Parent(ctx workflow.Context, alone bool) error {
	if !alone {
		workflow.ExecuteChildWorkflow(workflow.WithWorkflowID(ctx, "child"), Child)
	}
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	err := workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{}).Get(ctx, nil)
	if err != nil && os.Getenv("MENDED") == "" {
		panic("an unexpected failure")
	}
	return workflow.Sleep(ctx, time.Second)
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO)
    worker = workers.work(NO_SWEEP="1")
    workers.start(rig.root("run"), "w", "Parent", parts.CONTROL)
    if not parts.CONTROL:
        has_event(rig, "w", "CHILD_WORKFLOW_EXECUTION_STARTED")
        rig.root("next")
        rig.rebind("run/1/2", "next")
    rig.revoke("run")
    rig.signal("w", "end")
    has_event(rig, "w", "ACTIVITY_TASK_FAILED")
    parts.wait_for(lambda: "WORKFLOW_TASK_S" not in rig.history("w")[-1]["eventType"] or rig.task_failures("w"), 20)
    worker.terminate()
    worker.wait(30)
    workers.work(NO_SWEEP="1", MENDED="1")
    rig.temporal("workflow", "signal", "-w", "child", "--name", "go", must=False)
    status = rig.ended("w", 30)
    return status != "COMPLETED", f"the parent is {status}; failed tasks: {str(rig.task_failures('w'))[:300]}"


parts.main(body)
