# mark: fixed
"""An update that was accepted must succeed, and be in the state that its workflow passes on.

The update's handler waits for the start of a detached child, which a suspension holds back. The workflow continues as new
meanwhile, without waiting for its handlers. That close is refused, and the mended code waits. With --control nothing is suspended."""

import json
import subprocess

from endingsrig import GO_MEND, NO_CARRIER, has_event, mend_refused_close
from rig import CONTROL, main

from patience import PATIENCE

GO = """package main

import (
	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Child, Inbox, Next}

func Child(ctx workflow.Context) error { return nil }

func Inbox(ctx workflow.Context, _ string) error {
	var child workflow.ChildWorkflowFuture
	added := 0
	_ = workflow.SetUpdateHandler(ctx, "add", func(ctx workflow.Context) error {
		_ = workflow.Await(ctx, func() bool { return child != nil })
		err := child.GetChildWorkflowExecution().Get(ctx, nil)
		if err == nil {
			added++
		}
		return err
	})
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	options := workflow.ChildWorkflowOptions{ParentClosePolicy: enumspb.PARENT_CLOSE_POLICY_ABANDON}
	child = workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	mend(ctx, child)
	return workflow.NewContinueAsNewError(ctx, Next, added)
}

func Next(ctx workflow.Context, added int) (int, error) { return added, nil }
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO + GO_MEND)
    workers.work()
    workers.start(rig.root("run"), "inbox", "Inbox", "")
    command = [rig.temporal_cli, "workflow", "update", "execute", "-w", "inbox", "--name", "add"]
    command += ["--address", rig.address, "--disable-config-file", "--disable-config-env"]
    update = rig.launch(command, env=rig.quiet, stdout=subprocess.DEVNULL)
    has_event(rig, "inbox", "UPDATE_ACCEPTED")
    if not CONTROL:
        rig.cli("suspend", "run", "--reason", "a look")
    rig.signal("inbox", "begin")
    has_event(rig, "inbox", "CHILD_WORKFLOW_EXECUTION_COMPLETED" if CONTROL else NO_CARRIER)
    rig.signal("inbox", "end")
    if closed := not CONTROL and mend_refused_close(rig, "run", "inbox"):
        return True, closed
    succeeded = int(update.wait(PATIENCE) == 0)
    added = json.loads(rig.temporal("workflow", "result", "-w", "inbox", "-o", "json").stdout)["result"]
    return (added, succeeded) != (1, 1), f"{succeeded} updates succeeded, and the next run has {added}"


main(body)
