# mark: fixed
"""A revoked parent's cancellations must not reach its rebound child.

The parent's cleanup cancels the child by its workflow id. With --control it cancels the child's context or scope.
The worker is in Go, or with --ts in TypeScript.
"""

import sys
import time

from rig import CONTROL, main, wait_for

GO = """package main

import (
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child}

func Child(ctx workflow.Context) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: time.Minute})
	if err := workflow.ExecuteActivity(ctx, Pay, Payment{To: "first"}).Get(ctx, nil); err != nil {
		return err
	}
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	return workflow.ExecuteActivity(ctx, Pay, Payment{To: "second"}).Get(ctx, nil)
}

func Parent(ctx workflow.Context, byID bool) error {
	lasting, _ := workflow.NewDisconnectedContext(ctx)
	childs, cancel := workflow.WithCancel(lasting)
	workflow.ExecuteChildWorkflow(workflow.WithWorkflowID(childs, "child"), Child)
	err := workflow.Sleep(ctx, time.Hour)
	if byID {
		_ = workflow.RequestCancelExternalWorkflow(lasting, "child", "").Get(lasting, nil)
	} else {
		cancel()
	}
	return err
}
"""

TS = """import * as wf from "@temporalio/workflow";
const { Pay } = wf.proxyActivities({ startToCloseTimeout: "1m" });

export async function Child() {
  let go = false;
  wf.setHandler(wf.defineSignal("go"), () => { go = true; });
  await Pay({ to: "first" });
  await wf.condition(() => go);
  await Pay({ to: "second" });
}

export async function Parent(byId) {
  const scope = new wf.CancellationScope();
  const child = await scope.run(() => wf.startChild(Child, { workflowId: "child" }));
  try {
    await wf.sleep("1h");
  } finally {
    if (byId) await wf.CancellationScope.nonCancellable(() => wf.getExternalWorkflowHandle(child.workflowId).cancel());
    else scope.cancel();
  }
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_ts(TS) if "--ts" in sys.argv else rig.build_go(GO)
    workers.work()
    rig.root("next")
    workers.start(rig.root("run"), "parent", "Parent", not CONTROL)
    wait_for(rig.effects, 40, "the child did not begin")
    rig.rebind("run/1/2", "next")
    rig.revoke("run")
    wait_for(lambda: "CANCEL_REQUESTED" in str(rig.history("parent")), 30, "the sweeper did not cancel the parent")
    time.sleep(3)
    if rig.status("child") == "RUNNING":
        rig.signal("child", "go")
    status = rig.ended("child", 20)
    bucket = "rebound" if rig.certificate("run")["counts"]["rebound"] else "otherwise"
    paid = [e["to"] for e in rig.effects() if e["paid"]]
    return status != "COMPLETED", f"the child, certified {bucket}, is {status} and paid {paid}"


main(body)
