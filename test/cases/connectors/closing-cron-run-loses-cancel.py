# mark: fixed
"""A run of a cron workflow completes, or a run with a retry policy fails, while a suspension holds back its detached child.
A request to cancel it comes during that task, and Temporal accepts it. No further run may pay after the resume.
With --control nothing is suspended."""

import signal

import rig as parts
from endingsrig import NO_CARRIER, has_event, verdict
from rig import CONTROL, main, wait_for

GO = """package main

import (
	"errors"
	"strings"
	"time"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/client"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Child, Billing}

func optionsFor(id, queue string) client.StartWorkflowOptions {
	if strings.HasSuffix(id, "cron") {
		return client.StartWorkflowOptions{ID: id, TaskQueue: queue, CronSchedule: "@every 2s"}
	}
	return client.StartWorkflowOptions{ID: id, TaskQueue: queue, RetryPolicy: &temporal.RetryPolicy{MaximumAttempts: 2}}
}

func Child(ctx workflow.Context) error { return nil }

func Billing(ctx workflow.Context, name string) error {
	if workflow.GetInfo(ctx).ContinuedExecutionRunID != "" {
		return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{To: name}).Get(ctx, nil)
	}
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	options := workflow.ChildWorkflowOptions{ParentClosePolicy: enumspb.PARENT_CLOSE_POLICY_ABANDON}
	workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	if ctx.Err() != nil || strings.HasSuffix(name, "cron") {
		return ctx.Err()
	}
	return errors.New("try again")
}
"""

TS = """import * as wf from "@temporalio/workflow";
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));
const { Pay } = wf.proxyActivities({ startToCloseTimeout: "1m" });

export async function Child() {}

export async function Billing(name) {
  if (wf.workflowInfo().continuedFromExecutionRunId) return Pay({ to: name });
  await signal("begin");
  wf.CancellationScope.nonCancellable(() => wf.startChild(Child, { parentClosePolicy: "ABANDON" })).catch(() => {});
  await signal("end");
  if (wf.CancellationScope.current().consideredCancelled) throw new wf.CancelledFailure("cancelled");
  if (!name.endsWith("cron")) throw wf.ApplicationFailure.retryable("try again");
}
"""

parts.GO_WORKER = parts.GO_WORKER.replace(
    "temporalclient.StartWorkflowOptions{ID: id, TaskQueue: os.Args[2]}", "optionsFor(id, os.Args[2])"
)
parts.TS_WORKER = parts.TS_WORKER.replace(
    "{ workflowId, taskQueue,",
    '{ ...(workflowId.endsWith("cron") ? { cronSchedule: "@every 2s" } : { retry: { maximumAttempts: 2 } }), workflowId, taskQueue,',
)


def scene(rig, name, workers):
    worker = workers.work(name)
    workers.start(rig.root(name), name, "Billing", name, queue=name)
    has_event(rig, name, "WORKFLOW_TASK_COMPLETED")
    if not CONTROL:
        rig.cli("suspend", name, "--reason", "a look")
    rig.signal(name, "begin")
    has_event(rig, name, "CHILD_WORKFLOW_EXECUTION_COMPLETED" if CONTROL else NO_CARRIER)
    worker.send_signal(signal.SIGSTOP)
    rig.signal(name, "end")
    rig.temporal("workflow", "cancel", "-w", name)
    worker.send_signal(signal.SIGCONT)
    wait_for(
        lambda: "continuedExecutionRunId" in str(rig.history(name)[0]) or rig.status(name) != "RUNNING",
        90,
        f"{name} did not close",
    )
    if not CONTROL:
        rig.cli("resume", name)

    def paid():
        return any(effect["paid"] and effect["to"] == name for effect in rig.effects())

    wait_for(lambda: paid() or rig.status(name) == "CANCELED", 90, f"{name} neither paid nor ended")
    return paid() and f"{name}: the cancelled workflow has paid, and is {rig.status(name)}"


def body(rig):
    rig.temporal_server()
    languages = {"go": rig.build_go(GO), "ts": rig.build_ts(TS)}
    return verdict([scene(rig, f"{name}-{how}", w) for name, w in languages.items() for how in ("cron", "retry")])


main(body)
