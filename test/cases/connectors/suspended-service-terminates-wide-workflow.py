# mark: by-hand
"""A workflow that waits out a service's suspension must not be terminated meanwhile.

It has 100 activities under way, each with an argument of 36 kB, such as a prompt. The service is suspended for up to
150 s, and Temporal has its default limit of 50 MB for a history. With --control the root is suspended in its place.
"""

import json
import time

from rig import CONTROL, main, wait_for

GO = """package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Flow}

var activities = []any{File}

func File(ctx context.Context, to, _ string) (string, error) { return Pay(ctx, Payment{To: to}) }

func Flow(ctx workflow.Context, _ string) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: time.Minute})
	var all []workflow.Future
	for i := range 100 {
		all = append(all, workflow.ExecuteActivity(ctx, File, fmt.Sprint(i), strings.Repeat("x", 36_000)))
	}
	for _, one := range all {
		if err := one.Get(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO)
    root, whom = rig.root("run"), ["run"] if CONTROL else ["--service", "tickets"]
    workers.start(root, "flow", "Flow", "")
    rig.cli("suspend", *whom, "--reason", "an incident")
    workers.work()
    began = time.monotonic()
    wait_for(lambda: rig.status("flow") != "RUNNING" or time.sleep(2), 150)
    lasted = time.monotonic() - began
    rig.cli("resume", *whom)
    status = rig.ended("flow", 15)
    info = json.loads(rig.temporal("workflow", "describe", "-w", "flow", "-o", "json").stdout)
    size = int(info["workflowExecutionInfo"]["historySizeBytes"]) / 1e6
    why = info.get("closeEvent", {}).get("workflowExecutionTerminatedEventAttributes", {}).get("reason", "")
    paid = sum(e["paid"] for e in rig.effects())
    return (
        status not in ("COMPLETED", "RUNNING"),
        f"after {lasted:.0f} s of suspension the workflow is {status}, with {size:.0f} MB of history and {paid} effects {why}",
    )


main(body)
