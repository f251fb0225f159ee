# mark: open
"""A rebound workflow's activity must carry on, also if a worker of 0.5.0 began it.

The worker is replaced by a new one while the activity runs. The workflow is then rebound and its root revoked.
With --control the first worker is new too. A rebind that fails, or names the activity, counts as right.
The old worker is built from the checkout's history.
"""

import os
import subprocess

import rig as parts
from rig import CONTROL, main, wait_for

GO = """package main

import (
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Flow}

func Flow(ctx workflow.Context, _ string) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{StartToCloseTimeout: 8 * time.Second})
	return workflow.ExecuteActivity(ctx, Both).Get(ctx, nil)
}

var activities = []any{Both}

func Both(ctx context.Context) error {
	if _, err := Pay(ctx, Payment{To: "first", Pause: 60000}); err != nil {
		return err
	}
	_, err := c.Commit(ctx, "tickets", &apiv1.CommitRequest{Token: temporalguard.Token(ctx), Key: temporalguard.Key(ctx, "second"), Payload: []byte("second")})
	return err
}
""".replace(
    '\t"time"\n',
    '\t"context"\n\t"time"\n\t"github.com/rootfence/rootfence/api/apiv1"\n\t"github.com/rootfence/rootfence/guard/temporalguard"\n',
)


def body(rig):
    rig.temporal_server()
    checkout = parts.CHECKOUT
    if not CONTROL:
        parts.CHECKOUT = rig.path("old")
        os.mkdir(parts.CHECKOUT)
        files = subprocess.run(["git", "archive", "d3020d9e"], capture_output=True, check=True).stdout
        subprocess.run(["tar", "-x", "-C", parts.CHECKOUT], input=files, check=True)
    rig.build_go(GO)
    os.rename(rig.path("go/worker"), rig.path("first-worker"))
    parts.CHECKOUT = checkout
    old, new = parts.Workers(rig, [rig.path("first-worker")]), rig.build_go(GO)
    first = old.work()
    rig.root("next")
    old.start(rig.root("run"), "flow", "Flow", "")
    activity = wait_for(rig.effects, 20, "the activity did not begin")[0]["carrier"]
    first.kill()
    done = rig.cli("rebind", "run/1/1", "--to-root", "next", "--to-epoch", "1", must=False)
    warned = done.returncode != 0 or activity in done.stdout + done.stderr
    rig.revoke("run")
    new.work()
    status = rig.ended("flow", 40)
    return status != "COMPLETED" and not warned, f"the rebind warned: {warned}; the rebound workflow is {status}"


main(body)
