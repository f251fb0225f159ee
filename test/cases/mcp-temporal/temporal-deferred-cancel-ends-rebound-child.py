"""A rebound child is not cancelled when its parent is revoked, also if the parent has the usual `defer cancel()`.

The parent pays in a loop while its child runs, and returns the first error. --control lets the sweeper come first,
since the parent then sleeps between its payments. The parent's code is the same.
"""

import time

from rig import CONTROL, main, wait_for

GO = """package main

import (
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child}

func Parent(ctx workflow.Context, pause int) error {
	ctx, cancel := workflow.WithCancel(workflow.WithStartToCloseTimeout(ctx, time.Minute))
	defer cancel()
	child := workflow.ExecuteChildWorkflow(workflow.WithWorkflowID(ctx, "child"), Child)
	if err := child.GetChildWorkflowExecution().Get(ctx, nil); err != nil {
		return err
	}
	for !child.IsReady() {
		if err := workflow.ExecuteActivity(ctx, Pay, Payment{To: "ada"}).Get(ctx, nil); err != nil {
			return err
		}
		if err := workflow.Sleep(ctx, time.Duration(pause)*time.Second); err != nil {
			return err
		}
	}
	return child.Get(ctx, nil)
}

func Child(ctx workflow.Context) error {
	if err := workflow.Sleep(ctx, 20*time.Second); err != nil {
		return err
	}
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{To: "bob"}).Get(ctx, nil)
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    rig.root("night-shift")
    workers.start(rig.root("run"), "parent", "Parent", 600 if CONTROL else 0)
    wait_for(rig.effects, 60, "the parent did not pay")
    rig.rebind("run/1/2", "night-shift")
    rig.revoke("run")
    time.sleep(1)
    status, child = rig.ended("child", 60), rig.certificate("run")["carriers"][1]
    return status != "COMPLETED", f"{child['name'].split()[0]} is certified {child['bucket']}, and is {status}"


main(body)
