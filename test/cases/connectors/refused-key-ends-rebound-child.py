# mark: fixed
"""A workflow that closes with REVOKED must not end its rebound child, also if its worker's key is refused just then.

The operator revokes the workers' auditor key, and the parent's root. With --control the key stays valid.
"""

import time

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
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: time.Minute})
	workflow.ExecuteChildWorkflow(workflow.WithWorkflowID(ctx, "child"), Child)
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	return workflow.ExecuteActivity(ctx, Pay, Payment{To: "parent's"}).Get(ctx, nil)
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    rig.root("next")
    workers.start(rig.root("run"), "parent", "Parent", "")
    wait_for(rig.effects, 40, "the child did not begin")
    rig.rebind("run/1/2", "next")
    if not CONTROL:
        rig.cli("key", "revoke", "temporal")
    rig.revoke("run")
    rig.signal("parent", "go")
    rig.ended("parent", 6)
    time.sleep(2)
    if rig.status("child") == "RUNNING":
        rig.signal("child", "go")
    status = rig.ended("child", 20)
    bucket = "rebound" if rig.certificate("run")["counts"]["rebound"] else "otherwise"
    paid = [e["to"] for e in rig.effects() if e["paid"]]
    return status != "COMPLETED", f"the child, certified {bucket}, is {status} and paid {paid}"


main(body)
