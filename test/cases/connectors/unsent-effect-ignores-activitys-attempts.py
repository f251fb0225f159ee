# mark: fixed
"""Nothing is suspended or revoked. A Go activity with one attempt guards an effect whose upstream is down, and its Act says so
with the kind NotSent. The activity must fail once. With --control Act says it with NotDone."""

import rig as parts

GO = r"""package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/temporalguard"
)

var workflows = []any{Order}
var activities = []any{Charge}

type books struct{ byKind bool }

func (b books) Act(context.Context, guard.Attempt, []byte) (guard.Result, error) {
	if b.byKind {
		return guard.Result{Kind: guard.NotSent}, nil
	}
	return guard.Result{}, guard.NotDone(errors.New("the books are down"))
}

func Charge(ctx context.Context, byKind bool) error {
	f := must(os.OpenFile(os.Getenv("EFFECTS"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	defer f.Close()
	fmt.Fprintln(f, `"began"`)
	config := client.Config{URLs: strings.Split(os.Getenv("URLS"), ","), Key: os.Getenv("BILLING_KEY")}
	effect := guard.Effect{Token: temporalguard.Token(ctx), Key: temporalguard.Key(ctx, "charge")}
	_, err := must(client.New(ctx, config)).Guard("billing").Do(ctx, effect, books{byKind})
	return err
}

func Order(ctx workflow.Context, byKind bool) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{
		StartToCloseTimeout: time.Minute, RetryPolicy: &temporal.RetryPolicy{MaximumAttempts: 1},
	})
	return workflow.ExecuteActivity(ctx, Charge, byKind).Get(ctx, nil)
}
"""


def body(rig):
    parts.GO_WORKER = parts.GO_WORKER.replace('"tickets"', '"billing"')
    rig.cluster = lambda _: parts.Rig.cluster(rig, "billing")
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work(BILLING_KEY=rig.cli("key", "create", "billing", "--role", "service:billing").stdout.split()[-1])
    workers.start(rig.root("run"), "order", "Order", not parts.CONTROL)
    parts.wait_for(lambda: len(rig.effects()) >= 4 or rig.status("order") != "RUNNING", 60, "the order hangs")
    runs = len(rig.effects())
    return runs > 1, f"an activity with one attempt ran {runs} times, and its workflow is {rig.status('order')}"


parts.main(body)
