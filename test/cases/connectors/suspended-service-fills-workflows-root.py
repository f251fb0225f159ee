# mark: by-hand
"""A workflow that waits out a service's suspension must go on after the resume.

Its root has room for 10,000 carriers, of which 8,500 are used. The workflow runs 300 activities at once, and then one more.
The service is suspended for up to 60 s. With --control the root is suspended in its place, once the 300 have their carriers.
With --typescript the worker is that of the other language.
"""

import sys
import time

from rig import CONTROL, main, wait_for
from taskrig import authority

GO = """package main

import (
	"fmt"
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Flow}

func Flow(ctx workflow.Context, _ string) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: time.Minute})
	var all []workflow.Future
	for i := range 300 {
		all = append(all, workflow.ExecuteActivity(ctx, Pay, Payment{To: fmt.Sprint(i)}))
	}
	for _, one := range all {
		if err := one.Get(ctx, nil); err != nil {
			return err
		}
	}
	return workflow.ExecuteActivity(ctx, Pay, Payment{To: "last"}).Get(ctx, nil)
}
"""
TS = """import { proxyActivities } from "@temporalio/workflow";
const { Pay } = proxyActivities({ startToCloseTimeout: "1m" });
export async function Flow() {
  await Promise.all(Array.from({ length: 300 }, (_, i) => Pay({ to: `${i}` })));
  await Pay({ to: "last" });
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_ts(TS) if "--typescript" in sys.argv else rig.build_go(GO)
    workers.work()
    root = rig.root("run")
    for batch in range(17):
        specs = [{"name": f"earlier-{batch}-{i}", "kind": "job", "services": ["tickets"]} for i in range(500)]
        authority(rig, "Spawn", token=root, carriers=specs)

    def names():
        return [c["name"] for c in authority(rig, "ListCarriers", root="run")["carriers"]]

    rig.cli("suspend", "--service", "tickets", "--reason", "an incident")
    workers.start(root, "flow", "Flow", "")
    wait_for(lambda: len({e["to"] for e in rig.effects()}) == 300, 60, "the activities did not begin")
    whom = ["run"] if CONTROL else ["--service", "tickets"]
    if CONTROL:
        rig.cli("suspend", "run", "--reason", "an incident")
        rig.cli("resume", "--service", "tickets")
    began = time.monotonic()
    wait_for(lambda: len(names()) >= 10000 or time.sleep(2), 60)
    lasted = time.monotonic() - began
    rig.cli("resume", *whom)
    status = rig.ended("flow", 100)
    probes = sum(name.startswith("resumed ") for name in names())
    failure = rig.history("flow")[-1].get("workflowExecutionFailedEventAttributes", {}).get("failure", {})
    why = failure.get("cause", {}).get("message", "")[:70]
    if status == "RUNNING":
        raise TimeoutError("the workflow has not ended")
    return (
        status != "COMPLETED",
        f"{lasted:.0f} s of suspension added {probes} probe carriers; the workflow is {status} {why}",
    )


main(body)
