# mark: fixed
"""A run that a worker of 0.7.0 began must go on under a new worker, and lose none of its detached children.

Under the old worker it starts one child, and a suspension holds a second. The new worker, which replays the history for
every task, starts the second after the resume. A third meets another suspension, and must fail its task as in a new run.
With --control both workers are new.
"""

import os

import rig as parts
from earlier import checkout_of
from endingsrig import NO_CARRIER, has_event, verdict, wait_for_failure

from patience import PATIENCE

GO = """package main

import (
	"time"

	"go.temporal.io/api/enums/v1"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child}

func Child(ctx workflow.Context) error {
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{}).Get(ctx, nil)
}

func Parent(ctx workflow.Context, name string) error {
	for _, child := range []string{"first", "second", "third"} {
		workflow.GetSignalChannel(ctx, child).Receive(ctx, nil)
		options := workflow.ChildWorkflowOptions{WorkflowID: name + " " + child, ParentClosePolicy: enums.PARENT_CLOSE_POLICY_ABANDON}
		if err := workflow.ExecuteChildWorkflow(workflow.WithChildOptions(ctx, options), Child).Get(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}
"""

TS = """import * as wf from "@temporalio/workflow";

export const Child = () => wf.proxyActivities({ startToCloseTimeout: "1m" }).Pay({ to: "" });

export async function Parent(name) {
  for (const child of ["first", "second", "third"]) {
    await new Promise((resolve) => wf.setHandler(wf.defineSignal(child), resolve));
    await wf.executeChild(Child, { workflowId: `${name} ${child}`, parentClosePolicy: "ABANDON" });
  }
}
"""


def old_workers(rig):
    here, old = parts.CHECKOUT, checkout_of(rig, "87737a38")
    os.symlink(f"{here}/sdk/typescript/node_modules", f"{old}/sdk/typescript/node_modules")
    os.symlink(f"{here}/sdk/temporal/node_modules", f"{old}/sdk/temporal/node_modules")
    parts.CHECKOUT = here if parts.CONTROL else old
    rig.build_go(GO), rig.build_ts(TS)
    parts.CHECKOUT = here
    for language in "go", "ts":
        os.rename(rig.path(language), rig.path(f"old-{language}"))
    programs = {"go": [rig.path("old-go/worker")], "ts": ["node", rig.path("old-ts/worker.js")]}
    return {language: parts.Workers(rig, program) for language, program in programs.items()}


def scene(rig, name, old, new):
    def paid():
        return [e["workflow"].split()[1] for e in rig.effects() if e["paid"] and e["workflow"].startswith(name)]

    worker = old.work(name)
    old.start(rig.root(name), name, "Parent", name, name)
    rig.signal(name, "first")
    has_event(rig, name, "CHILD_WORKFLOW_EXECUTION_COMPLETED")
    rig.cli("suspend", name, "--reason", "a look")
    rig.signal(name, "second")
    has_event(rig, name, NO_CARRIER if parts.CONTROL else "TIMER_STARTED")
    worker.terminate()
    worker.wait(PATIENCE)
    new.work(name, NO_CACHE="1")
    rig.cli("resume", name)
    parts.wait_for(lambda: len(paid()) == 2, PATIENCE, f"the second child of {name} did not pay")
    rig.cli("suspend", name, "--reason", "another look")
    before = len(rig.history(name))
    rig.signal(name, "third")
    failed = wait_for_failure(rig, name, lambda: NO_CARRIER in str(rig.history(name)[before:]))
    rig.cli("resume", name)
    status = rig.ended(name, PATIENCE)
    wrong = status != "COMPLETED" or not failed or paid() != ["first", "second", "third"]
    return wrong and f"{name} is {status}; paid: {paid()}; failed tasks: {str(rig.task_failures(name))[:400]}"


def body(rig):
    rig.temporal_server()
    old, new = old_workers(rig), {"go": rig.build_go(GO), "ts": rig.build_ts(TS)}
    return verdict([scene(rig, name, old[name], new[name]) for name in new])


parts.main(body)
