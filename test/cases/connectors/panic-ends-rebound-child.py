# mark: fixed
"""A revoked Go workflow must not end its rebound child, also if it ends by a panic under the policy FailWorkflow.

The parent panics on the error that the sweeper's cancellation gives it. With --control it returns that error.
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

func Parent(ctx workflow.Context, panics bool) error {
	workflow.ExecuteChildWorkflow(workflow.WithWorkflowID(ctx, "child"), Child)
	err := workflow.Sleep(ctx, time.Hour)
	if err != nil && panics {
		panic(err)
	}
	return err
}
"""


def body(rig):
    parts.GO_WORKER = parts.GO_WORKER.replace(
        "worker.Options{", "worker.Options{WorkflowPanicPolicy: worker.FailWorkflow, "
    )
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    rig.root("next")
    workers.start(rig.root("run"), "parent", "Parent", not CONTROL)
    wait_for(rig.effects, 40, "the child did not begin")
    rig.rebind("run/1/2", "next")
    rig.revoke("run")
    wait_for(lambda: "CANCEL_REQUESTED" in str(rig.history("parent")), 30, "the sweeper did not cancel the parent")
    time.sleep(3)
    if rig.status("child") == "RUNNING":
        rig.signal("child", "go")
    status = rig.ended("child", 20)
    bucket = "rebound" if rig.certificate("run")["counts"]["rebound"] else "otherwise"
    paid = [e["to"] for e in rig.effects() if e["paid"]]
    return status != "COMPLETED", f"the child, certified {bucket}, is {status} and paid {paid}"


main(body)
