# mark: open
"""A local activity that met a service's suspension runs soon after the resume, however long that took.

The worker runs no other activities, and the resume comes as the first long pause begins. Such a pause is an activity, whose
timeout grows to 9 minutes. The resume must end it, so the history must not show that it timed out.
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
        kinds = [event["eventType"] for event in rig.history("parent")]
        return [kind.removeprefix("EVENT_TYPE_ACTIVITY_TASK_") for kind in kinds if "ACTIVITY_TASK" in kind]

    wait_for(pauses, 180, "the local activity does not wait")
    rig.cli("resume", "--service", "tickets")
    status, last = rig.ended("parent", 180), pauses()[-1]
    return (status, last) != ("COMPLETED", "COMPLETED"), f"the parent is {status}, and its last pause is {last}"


main(body)
