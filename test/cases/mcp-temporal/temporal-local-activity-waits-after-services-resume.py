# mark: open
"""A local activity that met a service's suspension runs soon after the resume, however long that took.

The worker runs no other activities, and the resume comes as the seventh pause begins, which is of 64 s.
With --control the worker runs activities too.
"""

import rig as parts
from rig import CONTROL, main, wait_for

GO = """package main

import (
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent}

func Parent(ctx workflow.Context, _ string) error {
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	ctx = workflow.WithLocalActivityOptions(ctx, workflow.LocalActivityOptions{StartToCloseTimeout: time.Minute})
	return workflow.ExecuteLocalActivity(ctx, Pay, Payment{}).Get(ctx, nil)
}
"""


def body(rig):
    if not CONTROL:
        parts.GO_WORKER = parts.GO_WORKER.replace("worker.Options{", "worker.Options{LocalActivityWorkerOnly: true, ")
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    workers.start(rig.root("run"), "parent", "Parent", "")
    rig.cli("suspend", "--service", "tickets", "--reason", "a pause")
    rig.signal("parent", "go")

    def pauses():
        kinds = {
            "timerStartedEventAttributes": "startToFireTimeout",
            "activityTaskScheduledEventAttributes": "scheduleToCloseTimeout",
        }
        return [e[kind][length] for e in rig.history("parent") for kind, length in kinds.items() if kind in e]

    wait_for(lambda: len(pauses()) >= 7, 180, "the local activity does not wait")
    rig.cli("resume", "--service", "tickets")
    status = rig.ended("parent", 15)
    return status != "COMPLETED", f"15 s after the resume the parent is {status}, and its pauses were {pauses()}"


main(body)
