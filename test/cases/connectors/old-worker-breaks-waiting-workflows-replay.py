# mark: by-hand
"""A workflow that waits under a suspension must survive a rollout, in which a worker of 0.6.0 takes one of its tasks.

A new worker schedules the watch, an old one takes over, and then a new one again. With --control all three are new.
"""

import os

import rig as parts
from earlier import checkout_of_0_6_0
from endingsrig import has_event

GO = """package main

import "go.temporal.io/sdk/workflow"

var workflows = []any{Parent, Child}

func Child(workflow.Context) error { return nil }

func Parent(ctx workflow.Context) error {
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	return workflow.ExecuteChildWorkflow(ctx, Child).Get(ctx, nil)
}
"""


def stop(worker):
    worker.terminate()
    worker.wait(30)


def body(rig):
    rig.temporal_server()
    here, parts.CHECKOUT = parts.CHECKOUT, parts.CHECKOUT if parts.CONTROL else checkout_of_0_6_0(rig)
    os.rename(rig.build_go(GO).program[0], rig.path("old"))
    parts.CHECKOUT = here
    old, new = parts.Workers(rig, [rig.path("old")]), rig.build_go(GO)
    worker = new.work()
    new.start(rig.root("run"), "w", "Parent")
    rig.cli("suspend", "run", "--reason", "a look")
    rig.signal("w", "begin")
    has_event(rig, "w", "rootfenceAwaitResume")
    stop(worker)
    before, worker = len(rig.history("w")), old.work()
    parts.wait_for(lambda: "WORKFLOW_TASK_COMPLETED" in str(rig.history("w")[before:]), 20)
    stop(worker)
    new.work()
    rig.cli("resume", "run")
    parts.wait_for(lambda: rig.status("w") != "RUNNING" or rig.task_failures("w"), 40)
    status = rig.ended("w", 15)
    return status != "COMPLETED", f"the workflow is {status}; failed tasks: {str(rig.task_failures('w'))[:400]}"


parts.main(body)
