# mark: fixed
"""A suspension must only delay a workflow.

The workflow starts 12 activities with arguments of 400 kB, each in a workflow task of its own. The root is suspended
while they run, and then resumed. With --control nothing is suspended.
"""

import time

from rig import CONTROL, main, wait_for

GO = r"""package main

import (
	"context"
	"os"
	"strings"
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Batch}
var activities = []any{Read, Send}

func Read(context.Context) error { return nil }

func Send(ctx context.Context, to, document string) error {
	for _, err := os.Stat(os.Getenv("EFFECTS") + ".go"); err != nil; _, err = os.Stat(os.Getenv("EFFECTS") + ".go") {
		time.Sleep(5 * time.Millisecond)
	}
	_, err := Pay(ctx, Payment{To: to})
	return err
}

func Batch(ctx workflow.Context, _ string) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: time.Minute})
	var sends []workflow.Future
	for _, to := range "abcdefghijkl" {
		if err := workflow.ExecuteActivity(ctx, Read).Get(ctx, nil); err != nil {
			return err
		}
		sends = append(sends, workflow.ExecuteActivity(ctx, Send, string(to), strings.Repeat("x", 400_000)))
	}
	_ = workflow.ExecuteActivity(ctx, Pay, Payment{To: "begun"}).Get(ctx, nil)
	for _, send := range sends {
		if err := send.Get(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    workers.start(rig.root("run"), "batch", "Batch", "")
    wait_for(rig.effects, 40, "the workflow did not begin")
    if not CONTROL:
        rig.cli("suspend", "run", "--reason", "a look")
    rig.save("effects.go", "")
    time.sleep(3)
    if not CONTROL:
        rig.cli("resume", "run")
    status = rig.ended("batch", 40)
    why = rig.history("batch")[-1].get("workflowExecutionTerminatedEventAttributes", {}).get("reason", "")
    paid = sum(e["paid"] for e in rig.effects()) - 1
    return status != "COMPLETED", f"the workflow is {status}, and sent {paid} of 12; {why}"


main(body)
