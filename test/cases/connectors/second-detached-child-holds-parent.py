# mark: fixed
"""A suspension must not keep open a workflow that closes with two detached children still to start.

The first child has met the suspension already, and the second is begun as the workflow closes.
A Go and a TypeScript worker run it. With --control there is no second child.
"""

from endingsrig import detached_child, verdict
from rig import CONTROL, main

GO = """package main

import (
	"go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child}

func Child(ctx workflow.Context) error {
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	return nil
}

func Parent(ctx workflow.Context, _ string) error {
	detach := func(suffix string) {
		workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, workflow.ChildWorkflowOptions{
			WorkflowID:        workflow.GetInfo(ctx).WorkflowExecution.ID + suffix,
			ParentClosePolicy: enums.PARENT_CLOSE_POLICY_ABANDON,
		}), Child)
	}
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	detach(" child")
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	if SECOND {
		detach(" second")
	}
	return nil
}
"""

TS = """import * as wf from "@temporalio/workflow";
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));
const detach = (suffix) =>
  void wf.startChild(Child, { workflowId: wf.workflowInfo().workflowId + suffix, parentClosePolicy: "ABANDON" });

export const Child = () => signal("go");

export async function Parent() {
  await signal("begin");
  detach(" child");
  await signal("end");
  if (SECOND) detach(" second");
}
"""


def body(rig):
    rig.temporal_server()
    findings = []
    for name, build, source in ("go", rig.build_go, GO), ("ts", rig.build_ts, TS):
        workers = build(source.replace("SECOND", str(not CONTROL).lower()))
        workers.work(name)
        findings.append(detached_child(rig, workers, name, name))
    return verdict(findings)


main(body)
