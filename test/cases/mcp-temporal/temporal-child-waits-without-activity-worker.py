# mark: by-hand
"""A child whose start met a suspension starts soon after the resume, however long that took.

The worker runs no activities, and the resume comes as the seventh pause begins, which is of 64 s.
With --control the worker runs activities too. With --typescript the only sweeper is in a TypeScript process.
"""

import sys

import rig as parts
from rig import CONTROL, main, wait_for

GO = """package main

import "go.temporal.io/sdk/workflow"

var workflows = []any{Parent, Child}

func Child(workflow.Context) error { return nil }

func Parent(ctx workflow.Context, _ string) error {
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	return workflow.ExecuteChildWorkflow(ctx, Child).Get(ctx, nil)
}
"""


def body(rig):
    if not CONTROL:
        parts.GO_WORKER = parts.GO_WORKER.replace("worker.Options{", "worker.Options{LocalActivityWorkerOnly: true, ")
    rig.temporal_server()
    workers = rig.build_go(GO)
    if "--typescript" in sys.argv:
        rig.build_ts("export async function Idle() {}").work("other")
    workers.work(NO_SWEEP="1" * ("--typescript" in sys.argv))
    workers.start(rig.root("run"), "parent", "Parent", "")
    rig.cli("suspend", "run", "--reason", "a pause")
    rig.signal("parent", "go")

    def pauses():
        kinds = {
            "timerStartedEventAttributes": "startToFireTimeout",
            "activityTaskScheduledEventAttributes": "scheduleToCloseTimeout",
        }
        return [e[kind][length] for e in rig.history("parent") for kind, length in kinds.items() if kind in e]

    wait_for(lambda: len(pauses()) >= 7, 180, "the child's start does not wait")
    rig.cli("resume", "run")
    status = rig.ended("parent", 15)
    return status != "COMPLETED", f"15 s after the resume the parent is {status}, and its pauses were {pauses()}"


main(body)
