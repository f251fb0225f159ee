# mark: fixed
"""A workflow that closes with two detached children still to start must lose neither, and close after the resume.

The first child has met the suspension already, and the second is begun as the workflow closes.
A Go and a TypeScript worker run it. With --control there is no second child.
"""

from endingsrig import GO_MEND, TS_MEND, detached_child, verdict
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
	detach := func(suffix string) workflow.ChildWorkflowFuture {
		return workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, workflow.ChildWorkflowOptions{
			WorkflowID:        workflow.GetInfo(ctx).WorkflowExecution.ID + suffix,
			ParentClosePolicy: enums.PARENT_CLOSE_POLICY_ABANDON,
		}), Child)
	}
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	children := []workflow.ChildWorkflowFuture{detach(" child")}
	workflow.GetSignalChannel(ctx, "end").Receive(ctx, nil)
	if SECOND {
		children = append(children, detach(" second"))
	}
	mend(ctx, children...)
	return nil
}
"""

TS = """import * as wf from "@temporalio/workflow";
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));
const detach = (suffix) =>
  wf.startChild(Child, { workflowId: wf.workflowInfo().workflowId + suffix, parentClosePolicy: "ABANDON" });

export const Child = () => signal("go");

export async function Parent() {
  await signal("begin");
  const starts = [detach(" child")];
  await signal("end");
  if (SECOND) starts.push(detach(" second"));
  await mend(Promise.all(starts));
}
"""


def body(rig):
    rig.temporal_server()
    findings = []
    for name, build, source in ("go", rig.build_go, GO + GO_MEND), ("ts", rig.build_ts, TS + TS_MEND):
        workers = build(source.replace("SECOND", str(not CONTROL).lower()))
        workers.work(name)
        findings.append(detached_child(rig, workers, name, name))
        is_lost = not CONTROL and rig.temporal("workflow", "describe", "-w", f"{name} second", must=False).returncode
        findings.append(is_lost and f"{name}: the second child never started")
    return verdict(findings)


main(body)
