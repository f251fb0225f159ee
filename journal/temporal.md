# Carriers on Temporal

[A later entry](a-workflow-holds-its-own-carrier.md) reverses where a child's carrier is spawned.

A workflow is replayed from its history, may sleep for months, and is readable by everyone with access to Temporal's UI. So its code can
neither call the cluster nor hold a token. Only the chosen designs below were built. The others were rejected by reading Temporal's SDKs, and nothing was timed.

## Where a child's carrier is spawned

| option | for | against |
|---|---|---|
| a local activity before each child | The carrier exists before the child does, and its token can be sealed to the child's id | Each child adds a marker to the history. Go's `ExecuteChildWorkflow` would block, and a suspension would add timers without end |
| **the header carries one sealed token and the ids below it** | Workflow code only copies a header: no command, no secret, no cipher in TypeScript's sandbox | An activity repeats one spawn for each level. A child enters the manifest late. A copied header works elsewhere |

The second rests on `Spawn` giving the same carrier for the same name. A late carrier cannot make a certificate false, since there is no token before it.
A child adds its own id to the list, because in Go the parent does not know an id that the SDK chooses.

An activity is named by its type, the run's original id and a count kept by the interceptor. Temporal's activity id was the first idea. A workflow may choose that id
and use it again, and the second activity's effects would then be taken for replays of the first's.

## Waiting out a suspension

Temporal has no snooze.

| option | against |
|---|---|
| a retryable error | It spends attempts, so a pause fails an activity that allows one or three |
| blocking in the worker | It holds a slot, and runs into the activity's timeout |
| a timer, and the activity again | About 11 events a round. At one round in 5 minutes, 100 waiting activities pass Temporal's 51,200 events in 4 hours |
| the activity again, with unlimited retries | Its other failures are then retried without limit too |
| **a second activity that only waits** | One more carrier for each wait |

The waiting activity has the first one's type, so it reaches the same workers and needs no registration. A header tells the interceptor not to run it.
The server's retries add no events, which a test checks. Local activities have no such retries, and use timers.

In Go this needs a future that outlives the first activity. A wrapper type does not work, since selectors accept only the SDK's own futures.
A chained future does, but it decodes with the workflow's data converter, and the SDK offers no way to give it the activity's.

In TypeScript each command needs a new sequence number, so a wait and a repeat go through the interceptors again. So does a local activity's retry after a timer.
A count alone would give that retry a new carrier, and repeat its effects. A test has such a retry.

## Cancelling sleepers

The plan was to cancel the workflows that a revoked manifest names. But any agent chooses its children's names, and could so have others' workflows cancelled.
A watching activity in each workflow would cost a task every few seconds for as long as it sleeps. Instead one loop lists the running workflows, and opens each one's own header.

A revoked root does not mean that its workflow has ended, since it may have been rebound. Nor can an existing name be spawned to find out:
that succeeds after a revoke, so that late retries learn what happened. A new name is refused with `REVOKED`, or is born under the root that now holds the carrier,
which is the next one to watch. Only that refusal cancels a workflow. The auditor's key is there so that live roots get no such carriers.

## Wrong guesses

- That `SUSPENDED` from an activity is about its own root. It may have used another root's token. The wait would then end at once, and the loop would fill
  the history and the manifest. Each wait now begins with a timer that doubles.
- That a history without tokens never holds `rft1_`. The error for a missing token quotes that prefix, so the test looks for the prefix with a token's first character.
- That a test could cover names outside ASCII with such a workflow id. The workflow's first task never completed. The Go SDK puts the id in a gRPC header,
  which is the likely cause. The test uses an id that is too long, which takes the same path to a digest.
