# A rolling deployment of Go workers left a run that could not be replayed

Status: fixed.

A tester of [the fix for the order of results](temporal-timer-beats-finished-activity.md) had a new worker, an old one and a new one serve one run in turn. The run stopped for good. No release had this bug.

**Cause.** Go's SDK passes over a version marker that the code does not ask for. So the old worker went on, and ran a local activity without the signal that the marker promised.

**Fix.** The marker is followed by a side effect, which an old worker cannot pass over. Its task fails, and a new worker takes it. TypeScript's marker already works that way.
A marker for each local activity would let old workers go on, but they would still see results in the old order, which a new one cannot replay either.

**Cost.** One more event for each run. During a rollout, a marked run waits until a new worker takes its task.

**Test.** `earlierWorkerStopsAtTheMark`, in the scenario `client` of `TestGo`, in test/integration/temporal.
