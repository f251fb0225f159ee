# mark: fixed
"""A workflow continues as new while a suspension holds back its detached child. Two signals and an update come during that
task, and a third signal before the next run begins. The next run must get the signals in order, with its own arguments, and
must have the update unless its sender was refused. The first close is refused, and the mended code awaits the start.
With --control nothing is suspended."""

import json
import signal
import subprocess
import time

from endingsrig import GO_MEND, NO_CARRIER, TS_MEND, has_event, mend_refused_close, verdict
from rig import CONTROL, main, wait_for

GO = """package main

import (
	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Child, Inbox, Next}

func Child(ctx workflow.Context) error { return nil }

func collect(ctx workflow.Context, items []string, until string, children ...workflow.ChildWorkflowFuture) []string {
	_ = workflow.SetUpdateHandler(ctx, "add", func(workflow.Context) error {
		items = append(items, "update")
		return nil
	})
	workflow.GetSignalChannel(ctx, until).Receive(ctx, nil)
	mend(ctx, children...)
	for item := ""; workflow.GetSignalChannel(ctx, "item").ReceiveAsync(&item); {
		items = append(items, item)
	}
	return items
}

func Inbox(ctx workflow.Context, _ string) error {
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	options := workflow.ChildWorkflowOptions{ParentClosePolicy: enumspb.PARENT_CLOSE_POLICY_ABANDON}
	child := workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	items := collect(ctx, nil, "end", child)
	return workflow.NewContinueAsNewError(workflow.WithWorkflowTaskQueue(ctx, "go-next"), Next, items)
}

func Next(ctx workflow.Context, items []string) ([]string, error) { return collect(ctx, items, "last"), nil }
"""

TS = """import * as wf from "@temporalio/workflow";
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));

export async function Child() {}

async function collect(items, until, start) {
  wf.setHandler(wf.defineSignal("item"), (item) => void items.push(item));
  wf.setHandler(wf.defineUpdate("add"), () => void items.push("update"));
  await signal(until);
  await mend(start);
  return [...items];
}

export async function Inbox() {
  await signal("begin");
  const start = wf.startChild(Child, { parentClosePolicy: "ABANDON" });
  await wf.makeContinueAsNewFunc({ workflowType: "Next", taskQueue: "ts-next" })(await collect([], "end", start));
}

export const Next = (items, ...others) => collect([...items, ...others], "last");
"""


def scene(rig, name, workers):
    worker = workers.work(name)
    workers.start(rig.root(name), name, "Inbox", "", queue=name)
    if not CONTROL:
        rig.cli("suspend", name, "--reason", "a look")
    rig.signal(name, "begin")
    has_event(rig, name, "CHILD_WORKFLOW_EXECUTION_COMPLETED" if CONTROL else NO_CARRIER)
    worker.send_signal(signal.SIGSTOP)
    rig.signal(name, "end")
    command = [rig.temporal_cli, "workflow", "update", "execute", "-w", name, "--name", "add", "--address", rig.address]
    update = rig.launch(
        [*command, "--disable-config-file", "--disable-config-env"], env=rig.quiet, stdout=subprocess.DEVNULL
    )
    rig.signal(name, "item", "first")
    rig.signal(name, "item", "second")
    time.sleep(0.5)  # An update that comes later still must not be lost.
    worker.send_signal(signal.SIGCONT)
    if closed := not CONTROL and mend_refused_close(rig, name, name):
        return closed
    wait_for(lambda: f"{name}-next" in str(rig.history(name)[0]), 90, f"{name} did not continue")
    rig.signal(name, "item", "third")
    workers.work(f"{name}-next")
    updates = int(update.wait(120) == 0)
    rig.signal(name, "last")
    got = json.loads(rig.temporal("workflow", "result", "-w", name, "-o", "json").stdout)["result"]
    wrong = [item for item in got if item != "update"] != ["first", "second", "third"] or got.count("update") != updates
    print(f"{name}: {updates} updates succeeded, and the next run has {got}")
    return wrong and f"{name}: {updates} updates succeeded, and the next run has {got}"


def body(rig):
    rig.temporal_server()
    return verdict([scene(rig, "go", rig.build_go(GO + GO_MEND)), scene(rig, "ts", rig.build_ts(TS + TS_MEND))])


main(body)
