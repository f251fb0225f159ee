# mark: open
"""A rebound child workflow must outlive its revoked parent.

The parent has an execution timeout of 20 s, which passes while it is kept open for its child. With --control it has none.
"""

import time

import rig as parts
from rig import CONTROL, main, wait_for

GO = """package main

import (
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child}

func Child(ctx workflow.Context) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: time.Minute})
	if err := workflow.ExecuteActivity(ctx, Pay, Payment{To: "first"}).Get(ctx, nil); err != nil {
		return err
	}
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	return workflow.ExecuteActivity(ctx, Pay, Payment{To: "second"}).Get(ctx, nil)
}

func Parent(ctx workflow.Context, _ string) error {
	ctx = workflow.WithChildOptions(ctx, workflow.ChildWorkflowOptions{WorkflowID: "child", WorkflowExecutionTimeout: time.Hour})
	return workflow.ExecuteChildWorkflow(ctx, Child).Get(ctx, nil)
}
"""


def body(rig):
    if not CONTROL:
        parts.GO_WORKER = parts.GO_WORKER.replace("{ID: id, ", "{ID: id, WorkflowExecutionTimeout: 20 * time.Second, ")
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    rig.root("next")
    workers.start(rig.root("run"), "parent", "Parent", "")
    began = time.monotonic()
    wait_for(rig.effects, 15, "the child did not begin")
    rig.rebind("run/1/2", "next")
    rig.revoke("run")
    time.sleep(max(0, began + 25 - time.monotonic()))
    if rig.status("child") == "RUNNING":
        rig.signal("child", "go")
    status = rig.ended("child", 15)
    paid = [e["to"] for e in rig.effects() if e["paid"]]
    return (
        status != "COMPLETED",
        f"the parent is {rig.status('parent')}; the rebound child is {status}, and paid {paid}",
    )


main(body)
