# mark: fixed
"""A suspension must only delay a child's start.

A workflow starts a child with the policy ABANDON, sleeps for 5 s and completes, while its root is suspended.
With --control nothing is suspended.
"""

from rig import CONTROL, main, wait_for

from patience import PATIENCE

GO = """package main

import (
	"time"

	"go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child}

func Child(ctx workflow.Context) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: time.Minute})
	return workflow.ExecuteActivity(ctx, Pay, Payment{To: "acme"}).Get(ctx, nil)
}

func Parent(ctx workflow.Context, _ string) error {
	workflow.GetSignalChannel(ctx, "order").Receive(ctx, nil)
	options := workflow.ChildWorkflowOptions{WorkflowID: "child", ParentClosePolicy: enums.PARENT_CLOSE_POLICY_ABANDON}
	workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	return workflow.Sleep(ctx, 5*time.Second)
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    workers.start(rig.root("run"), "parent", "Parent", "")
    if not CONTROL:
        rig.cli("suspend", "run", "--reason", "a look")
    rig.signal("parent", "order")
    rig.ended("parent", 10)
    if not CONTROL:
        rig.cli("resume", "run")
    paid = wait_for(rig.effects, PATIENCE)
    return not paid, f"the parent is {rig.status('parent')}, and its child has made {len(paid)} payments"


main(body)
