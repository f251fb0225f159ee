# mark: fixed
"""A workflow drains its signals and continues as new, while a suspension holds back its detached child. A signal that comes
during that workflow task must reach one of the runs. The worker is paused for a moment so that it does.
That close is refused, and the mended code awaits the start. With --control nothing is suspended."""

import signal
import time

from endingsrig import GO_MEND, NO_CARRIER, TS_MEND, has_event, mend_refused_close, verdict
from rig import CONTROL, main, wait_for

from patience import PATIENCE

GO = """package main

import (
	"errors"
	"time"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

func Child(ctx workflow.Context) error { return nil }

func Inbox(ctx workflow.Context, state string) error {
	items := workflow.GetSignalChannel(ctx, "item")
	if state == "has the item" {
		return nil
	} else if state == "lacks the item" {
		if got, _ := items.ReceiveWithTimeout(ctx, 5*time.Second, nil); !got {
			return errors.New("no item came")
		}
		return nil
	}
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	options := workflow.ChildWorkflowOptions{ParentClosePolicy: enumspb.PARENT_CLOSE_POLICY_ABANDON}
	child := workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	mend(ctx, child)
	if items.ReceiveAsync(nil) {
		return workflow.NewContinueAsNewError(ctx, Inbox, "has the item")
	}
	return workflow.NewContinueAsNewError(ctx, Inbox, "lacks the item")
}

var workflows = []any{Child, Inbox}
"""

TS = """import * as wf from "@temporalio/workflow";
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));

export async function Child() {}

export async function Inbox(state) {
  let has = state === "has the item";
  wf.setHandler(wf.defineSignal("item"), () => void (has = true));
  if (state !== "new") {
    if (await wf.condition(() => has, "5s")) return;
    throw wf.ApplicationFailure.nonRetryable("no item came");
  }
  await signal("begin");
  const start = wf.startChild(Child, { parentClosePolicy: "ABANDON" });
  await signal("end");
  await mend(start);
  await wf.continueAsNew(has ? "has the item" : "lacks the item");
}
"""


def scene(rig, name, workers):
    worker = workers.work(name)
    workers.start(rig.root(name), name, "Inbox", "new", queue=name)
    if not CONTROL:
        rig.cli("suspend", name, "--reason", "a look")
    rig.signal(name, "begin")
    has_event(rig, name, "CHILD_WORKFLOW_EXECUTION_COMPLETED" if CONTROL else NO_CARRIER)
    time.sleep(1)
    worker.send_signal(signal.SIGSTOP)
    rig.signal(name, "end")
    rig.signal(name, "item")
    worker.send_signal(signal.SIGCONT)
    if closed := not CONTROL and mend_refused_close(rig, name, name):
        return closed
    status = wait_for(lambda: (s := rig.status(name)) in ("COMPLETED", "FAILED") and s, PATIENCE, f"{name} did not end")
    return status != "COMPLETED" and f"{name}: Temporal accepted the signal, and neither run got it"


def body(rig):
    rig.temporal_server()
    return verdict([scene(rig, "go", rig.build_go(GO + GO_MEND)), scene(rig, "ts", rig.build_ts(TS + TS_MEND))])


main(body)
