# mark: fixed
"""A suspension must spend no attempt of an activity.

The activity allows one attempt, and is in a guarded effect of 4 s that a resolver can void, as a pgguard transaction is.
The root is suspended meanwhile, and resumed. With --control the activity takes those 4 s before the effect.
"""

import time

from rig import CONTROL, main, wait_for

GO = r"""package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/temporalguard"
	"github.com/rootfence/rootfence/ident"
)

var workflows = []any{Order}
var activities = []any{Charge}

func note(what string) {
	f := must(os.OpenFile(os.Getenv("EFFECTS"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	defer f.Close()
	fmt.Fprintf(f, "%q\n", what)
}

var attempts sync.Map

type books struct{ work func() }

func (books) VoidScope() string          { return "books" }
func (books) Resolves(scope string) bool { return scope == "books" }

func (b books) Act(_ context.Context, a guard.Attempt, _ []byte) (guard.Result, error) {
	b.work()
	if _, void := attempts.LoadOrStore(a.ID, ident.Committed); void {
		return guard.Result{}, guard.NotDone(guard.ErrVoided)
	}
	note("charged")
	return guard.Result{}, nil
}

func (books) Resolve(_ context.Context, a guard.Attempt) (guard.Resolution, error) {
	outcome, _ := attempts.LoadOrStore(a.ID, ident.Failed)
	return guard.Resolution{Outcome: outcome.(ident.Outcome)}, nil
}

var billing = sync.OnceValue(func() *guard.Guard {
	config := client.Config{URLs: strings.Split(os.Getenv("URLS"), ","), Key: os.Getenv("BILLING_KEY")}
	g := must(client.New(context.Background(), config)).Guard("billing")
	go g.RunResolver(context.Background(), books{})
	return g
})

func Charge(ctx context.Context, slowEffect bool) error {
	work := sync.OnceFunc(func() { note("working"); time.Sleep(4 * time.Second) })
	if !slowEffect {
		work()
	}
	effect := guard.Effect{Token: temporalguard.Token(ctx), Key: temporalguard.Key(ctx, "charge")}
	_, err := billing().Do(ctx, effect, books{work})
	return err
}

func Order(ctx workflow.Context, slowEffect bool) error {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{
		StartToCloseTimeout: time.Minute, RetryPolicy: &temporal.RetryPolicy{MaximumAttempts: 1},
	})
	return workflow.ExecuteActivity(ctx, Charge, slowEffect).Get(ctx, nil)
}
"""


def body(rig):
    import rig as parts

    parts.GO_WORKER = parts.GO_WORKER.replace('"tickets"', '"billing"')
    rig.cluster = lambda _: parts.Rig.cluster(rig, "billing")
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work(BILLING_KEY=rig.cli("key", "create", "billing", "--role", "service:billing").stdout.split()[-1])
    workers.start(rig.root("run"), "order", "Order", not CONTROL)
    wait_for(rig.effects, 30, "the activity did not begin")
    rig.cli("suspend", "run", "--reason", "a look")
    if "charged" in rig.effects():
        raise parts.Trouble("the suspension came too late")
    time.sleep(5)
    rig.cli("resume", "run")
    status = rig.ended("order", 40)
    why = [a["failure"]["message"] for e in rig.history("order") if (a := e.get("activityTaskFailedEventAttributes"))]
    charges = rig.effects().count("charged")
    return (
        status != "COMPLETED" or charges != 1,
        f"after the resume the workflow is {status}, with {charges} charges; {why}",
    )


main(body)
