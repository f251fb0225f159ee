# mark: fixed
"""A workflow looks for a last signal and ends, while a suspension holds back its detached child. A signal that Temporal accepts
during that workflow task must reach the code. The worker is paused for a moment so that it comes then.
That close is refused, and the mended code awaits the start. With --control nothing is suspended."""

import signal

from endingsrig import GO_MEND, NO_CARRIER, has_event, mend_refused_close
from rig import CONTROL, main

GO = """package main

import (
	"errors"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Child, Inbox}

func Child(ctx workflow.Context) error { return nil }

func Inbox(ctx workflow.Context, _ string) error {
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	options := workflow.ChildWorkflowOptions{ParentClosePolicy: enumspb.PARENT_CLOSE_POLICY_ABANDON}
	child := workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	mend(ctx, child)
	if !workflow.GetSignalChannel(ctx, "item").ReceiveAsync(nil) {
		return errors.New("no item came")
	}
	return nil
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO + GO_MEND)
    worker = workers.work()
    workers.start(rig.root("run"), "inbox", "Inbox", "")
    if not CONTROL:
        rig.cli("suspend", "run", "--reason", "a look")
    rig.signal("inbox", "begin")
    has_event(rig, "inbox", "CHILD_WORKFLOW_EXECUTION_COMPLETED" if CONTROL else NO_CARRIER)
    worker.send_signal(signal.SIGSTOP)
    rig.signal("inbox", "end")
    rig.signal("inbox", "item")
    worker.send_signal(signal.SIGCONT)
    if closed := not CONTROL and mend_refused_close(rig, "run", "inbox"):
        return True, closed
    status = rig.ended("inbox", 90)
    return status != "COMPLETED", f"Temporal accepted the signal, and the workflow, which needed it, is {status}"


main(body)
