"""A running local activity goes on soon after the resume, also at the third long suspension that it meets.

The worker stays up, and runs the watches. The last resume comes as a pause of 32 s begins.
--control makes that suspension the first.
"""

import time

from rig import CONTROL, main, wait_for

GO = """package main

import (
	"context"
	"fmt"
	"time"

	"go.temporal.io/sdk/workflow"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/temporalguard"
)

var workflows = []any{Parent}
var activities = []any{Stream}

func Stream(ctx context.Context) error {
	for n := 0; ; n++ {
		request := &apiv1.CommitRequest{Token: temporalguard.Token(ctx), Key: fmt.Sprint(n)}
		if done, err := c.Commit(ctx, "tickets", request); err != nil {
			return err
		} else if !done.Replayed {
			Pay(context.WithoutCancel(ctx), Payment{To: "ada"}) // It notes the progress.
			time.Sleep(300 * time.Millisecond)
		}
	}
}

func Parent(ctx workflow.Context, _ string) error {
	ctx = workflow.WithLocalActivityOptions(ctx, workflow.LocalActivityOptions{StartToCloseTimeout: time.Hour})
	return workflow.ExecuteLocalActivity(ctx, Stream).Get(ctx, nil)
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    workers.start(rig.root("run"), "parent", "Parent", "")
    wait_for(rig.effects, 30, "the activity does not run")

    def pauses():
        time.sleep(0.5)
        kinds = {
            "timerStartedEventAttributes": "startToFireTimeout",
            "activityTaskScheduledEventAttributes": "scheduleToCloseTimeout",
        }
        return [e[kind][length] for e in rig.history("parent") for kind, length in kinds.items() if kind in e]

    def goes_on(length, count):
        """Suspends until so many more pauses of that length have begun. Reports whether the resume has an effect."""
        earlier = len(pauses())
        rig.cli("suspend", "run", "--reason", "a pause")
        wait_for(lambda: pauses()[earlier:].count(length) >= count, 120, f"no pause of {length} begins")
        made = len(rig.effects())
        rig.cli("resume", "run")
        return wait_for(lambda: len(rig.effects()) > made, 20)

    # The first watch of a run is answered at once, since the carrier exists.
    for count in () if CONTROL else (2, 1):
        if not goes_on("16s", count):
            return True, f"an early resume had no effect in 20 s, and the pauses were {pauses()}"
    went = goes_on("32s", 1)
    return not went, f"20 s after the last resume the activity {'runs' if went else 'waits'}; pauses: {pauses()}"


main(body)
