"""A rebound workflow goes on after its first root's revoke, also if one of its activities is between two effects.

The activity commits an effect, waits for a file, and then pays. --control rebinds the activity too.
"""

import os

from rig import CONTROL, main, wait_for

GO = """package main

import (
	"context"
	"os"
	"time"

	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/temporalguard"
)

var workflows = []any{Order}

func PayLater(ctx context.Context, gate string) (string, error) {
	first := &apiv1.CommitRequest{Token: temporalguard.Token(ctx), Key: temporalguard.Key(ctx, "reserve")}
	if _, err := c.Commit(ctx, "tickets", first); err != nil {
		return "", err
	}
	os.WriteFile(gate+".reached", nil, 0o600)
	for _, err := os.Stat(gate); err != nil; _, err = os.Stat(gate) {
		time.Sleep(50 * time.Millisecond)
	}
	return Pay(ctx, Payment{To: "ada"})
}

var activities = []any{PayLater}

func Order(ctx workflow.Context, gate string) error {
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, 5*time.Minute), PayLater, gate).Get(ctx, nil)
}
"""


def body(rig):
    rig.temporal_server()
    workers, gate = rig.build_go(GO), rig.path("gate")
    workers.work()
    rig.root("night-shift")
    workers.start(rig.root("run"), "order", "Order", gate)
    wait_for(lambda: os.path.exists(gate + ".reached"), 60, "the activity did not begin")
    for carrier in ["run/1/1"] + ["run/1/2"] * CONTROL:
        rig.rebind(carrier, "night-shift")
    rig.revoke("run")
    rig.save("gate", "")
    status = rig.ended("order", 60)
    return (
        status != "COMPLETED",
        f"the rebound workflow is {status}, and its activity met {[e['error'] for e in rig.effects()]}",
    )


main(body)
