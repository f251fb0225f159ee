"""An activity that was rebound goes on after its first root's revoke, also if its workflow was not rebound.

The activity sends heartbeats until a file exists, and then pays. --control runs no sweeper.
"""

import os
import time

from rig import CONTROL, main, wait_for

GO = """package main

import (
	"context"
	"os"
	"time"

	"go.temporal.io/sdk/activity"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Order}

func Export(ctx context.Context, gate string) (string, error) {
	os.WriteFile(gate+".reached", nil, 0o600)
	for _, err := os.Stat(gate); err != nil; _, err = os.Stat(gate) {
		if activity.RecordHeartbeat(ctx); ctx.Err() != nil {
			os.WriteFile(gate+".cancelled", nil, 0o600)
			return "", ctx.Err()
		}
		time.Sleep(100 * time.Millisecond)
	}
	return Pay(ctx, Payment{To: "ada"})
}

var activities = []any{Export}

func Order(ctx workflow.Context, gate string) error {
	options := workflow.ActivityOptions{StartToCloseTimeout: 5 * time.Minute, HeartbeatTimeout: 10 * time.Second}
	return workflow.ExecuteActivity(workflow.WithActivityOptions(ctx, options), Export, gate).Get(ctx, nil)
}
"""


def body(rig):
    rig.temporal_server()
    workers, gate = rig.build_go(GO), rig.path("gate")
    workers.work(NO_SWEEP="1" * CONTROL)
    rig.root("night-shift")
    workers.start(rig.root("run"), "order", "Order", gate)
    wait_for(lambda: os.path.exists(gate + ".reached"), 60, "the activity did not begin")
    rig.rebind("run/1/2", "night-shift")
    rig.revoke("run")
    cancelled = wait_for(lambda: os.path.exists(gate + ".cancelled"), 25)
    rig.save("gate", "")
    time.sleep(1)
    paid = wait_for(lambda: any(e["paid"] for e in rig.effects()), 3 if cancelled else 20)
    bucket = rig.certificate("run")["carriers"][1]["bucket"]
    return not paid, f"the activity is certified {bucket}; cancelled: {cancelled}, paid: {paid}"


main(body)
