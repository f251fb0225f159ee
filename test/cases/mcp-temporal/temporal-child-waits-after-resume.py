"""A child whose start met a suspension starts soon after the resume, however long that took.

The resume comes as the sixth pause begins, which is of 32 s. --control resumes at the first.
"""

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
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    workers.start(rig.root("run"), "parent", "Parent", "")
    rig.cli("suspend", "run", "--reason", "a pause")
    rig.signal("parent", "go")

    def pauses():
        return [a["startToFireTimeout"] for e in rig.history("parent") if (a := e.get("timerStartedEventAttributes"))]

    wait_for(lambda: len(pauses()) >= (1 if CONTROL else 6), 180, "the child's start does not wait")
    rig.cli("resume", "run")
    status = rig.ended("parent", 15)
    return status != "COMPLETED", f"15 s after the resume the parent is {status}, and its pauses were {pauses()}"


main(body)
