# mark: fixed
"""A workflow starts a child with the policy ABANDON, sleeps for 2 s and completes, while the authority is paused for 25 s.
The child must have run once the cluster is back. With --control nothing is paused."""

import os
import signal
import time

from endingsrig import has_event, verdict
from rig import CONTROL, main, wait_for

GO = """package main

import (
	"time"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Child, Parent}

func Child(ctx workflow.Context) error {
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{To: "go"}).Get(ctx, nil)
}

func Parent(ctx workflow.Context, _ string) error {
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	options := workflow.ChildWorkflowOptions{ParentClosePolicy: enumspb.PARENT_CLOSE_POLICY_ABANDON, WorkflowID: "go child"}
	workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child)
	return workflow.Sleep(ctx, 2*time.Second)
}
"""

TS = """import * as wf from "@temporalio/workflow";
const { Pay } = wf.proxyActivities({ startToCloseTimeout: "1m" });

export const Child = () => Pay({ to: "ts" });

export async function Parent() {
  await new Promise((resolve) => wf.setHandler(wf.defineSignal("begin"), resolve));
  void wf.startChild(Child, { parentClosePolicy: "ABANDON", workflowId: "ts child" });
  await wf.sleep("2s");
}
"""


def body(rig):
    rig.temporal_server()
    languages = {"go": rig.build_go(GO), "ts": rig.build_ts(TS)}
    for name, workers in languages.items():
        workers.work(name)
        workers.start(rig.root(name), name, "Parent", "", queue=name)
        has_event(rig, name, "WORKFLOW_TASK_COMPLETED")
    paused = [] if CONTROL else [node["pid"] for node in rig.info["nodes"] if node["role"] == "authority"]
    try:
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        for name in languages:
            rig.signal(name, "begin")
        wait_for(lambda: all(rig.status(name) != "RUNNING" for name in languages) or time.sleep(1), 25)
    finally:
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
    findings = []
    for name in languages:
        status = rig.ended(name, 90)
        is_lost = rig.temporal("workflow", "describe", "-w", f"{name} child", must=False).returncode
        findings.append(is_lost and f"{name}: the parent is {status}, and its child never started")
    return verdict(findings)


main(body)
