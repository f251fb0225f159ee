# mark: open
"""A rebound child must outlive its root, also if that was full when the child started.

The root gets room by a seal, and the child acts. Every carrier with the child's name is rebound, and the root is revoked.
With --control the root always has room.
"""

from rig import CONTROL, main, wait_for
from taskrig import authority

GO = """package main

import (
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Parent, Child}

func Child(ctx workflow.Context) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: time.Minute})
	workflow.GetSignalChannel(ctx, "begin").Receive(ctx, nil)
	if err := workflow.ExecuteActivity(ctx, Pay, Payment{To: "first"}).Get(ctx, nil); err != nil {
		return err
	}
	workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
	return workflow.ExecuteActivity(ctx, Pay, Payment{To: "second"}).Get(ctx, nil)
}

func Parent(ctx workflow.Context, _ string) error {
	return workflow.ExecuteChildWorkflow(workflow.WithWorkflowID(ctx, "child"), Child).Get(ctx, nil)
}
"""


def body(rig):
    rig.temporal_server()
    workers, root = rig.build_go(GO), rig.root("run")
    rig.root("next")
    workers.start(root, "parent", "Parent", "")
    for batch in range(11):
        specs = [
            {"name": f"job {batch} {n}", "kind": "job", "services": ["tickets"]} for n in range(908 if CONTROL else 909)
        ]
        jobs = authority(rig, "Spawn", token=root, carriers=specs)["carriers"]
    workers.work()
    wait_for(lambda: "CHILD_WORKFLOW_EXECUTION_STARTED" in str(rig.history("parent")), 40, "the child did not start")

    def carriers():
        return authority(rig, "ListCarriers", root="run", epoch=1)["carriers"]

    before = len(carriers())
    for job in jobs[:600]:
        authority(rig, "FinishCarrier", token=job["token"])
    wait_for(lambda: len(carriers()) < before - 10, 30, "nothing was sealed")
    rig.signal("child", "begin")
    wait_for(rig.effects, 20, "the child did not act")
    for carrier in carriers():
        if carrier["name"].split()[0] == "child":
            rig.rebind(carrier["id"], "next")
    rig.revoke("run")
    if rig.status("child") == "RUNNING":
        rig.signal("child", "go")
    status = rig.ended("child", 20)
    bucket = "rebound" if rig.certificate("run")["counts"]["rebound"] else "otherwise"
    paid = [e["to"] for e in rig.effects() if e["paid"]]
    return status != "COMPLETED", f"the child, certified {bucket}, is {status} and paid {paid}"


main(body)
