# mark: fixed
"""A workflow continues as new while a suspension holds back its detached child. A request to cancel it comes during that task,
and Temporal accepts it. The workflow must end as cancelled, and must not pay after the resume. With --control nothing is suspended."""

import signal

from endingsrig import NO_CARRIER, has_event, verdict
from rig import CONTROL, main, wait_for

GO = """package main

import (
	"time"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Child, Subscription, Next}

func Child(ctx workflow.Context) error { return nil }

func Subscription(ctx workflow.Context, _ string) error {
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	options := workflow.ChildWorkflowOptions{ParentClosePolicy: enumspb.PARENT_CLOSE_POLICY_ABANDON}
	workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return workflow.NewContinueAsNewError(ctx, Next)
}

func Next(ctx workflow.Context) error {
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{To: "go"}).Get(ctx, nil)
}
"""

TS = """import * as wf from "@temporalio/workflow";
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));
const { Pay } = wf.proxyActivities({ startToCloseTimeout: "1m" });

export async function Child() {}

export async function Subscription() {
  await signal("begin");
  wf.CancellationScope.nonCancellable(() => wf.startChild(Child, { parentClosePolicy: "ABANDON" })).catch(() => {});
  await signal("end");
  if (wf.CancellationScope.current().consideredCancelled) throw new wf.CancelledFailure("cancelled");
  await wf.makeContinueAsNewFunc({ workflowType: "Next" })();
}

export const Next = () => Pay({ to: "ts" });
"""


def scene(rig, name, workers):
    worker = workers.work(name)
    workers.start(rig.root(name), name, "Subscription", "", queue=name)
    if not CONTROL:
        rig.cli("suspend", name, "--reason", "a look")
    rig.signal(name, "begin")
    has_event(rig, name, "CHILD_WORKFLOW_EXECUTION_COMPLETED" if CONTROL else NO_CARRIER)
    worker.send_signal(signal.SIGSTOP)
    rig.signal(name, "end")
    rig.temporal("workflow", "cancel", "-w", name)
    worker.send_signal(signal.SIGCONT)
    wait_for(
        lambda: "'Next'" in str(rig.history(name)[0]) or rig.status(name) != "RUNNING", 90, f"{name} did not close"
    )
    if not CONTROL:
        rig.cli("resume", name)
    status = rig.ended(name, 60)
    paid = any(effect["paid"] and effect["to"] == name for effect in rig.effects())
    return (paid or status != "CANCELED") and f"{name}: the cancelled workflow is {status}, and has paid: {paid}"


def body(rig):
    rig.temporal_server()
    return verdict([scene(rig, "go", rig.build_go(GO)), scene(rig, "ts", rig.build_ts(TS))])


main(body)
