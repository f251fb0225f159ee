# A workflow holds its own carrier

In [the first design](temporal.md) a child's header had its first ancestor's token, and the child's own was spawned again by name whenever it was needed.
A revoked parent is not given a child that has been rebound, since that would hand it live authority. So a rebound child stopped with its first root, while the certificate called it rebound.

| where the child's token is kept | against |
|---|---|
| nowhere: let a revoked parent fetch it | Any leaked, revoked token would lead to a live one |
| the child fetches it in a local activity, as it starts | A retry of the workflow, and a reset, begin with the parent's header again. Blocking before the workflow's code also rejects early updates |
| an activity signals it to its workflow | Every activity would signal, and continue-as-new drops it |
| **the parent spawns it in a local activity, and puts it in the child's header** | One marker for each child. In Go, `ExecuteChildWorkflow` blocks |

The first design had rejected the last option for those two costs. They are small beside a broken promise.
A child is now just like a workflow that a client started, so its retries, its resets and the search for revoked workflows need nothing more.
Go blocks because only the SDK can make a future that its selectors take. The interceptor also chooses the child's id, if the workflow did not.

A version marker keeps earlier histories replayable, and the tests replay one from 0.3.0 in each language.
Children that such runs start still depend on their parent.

A rebound parent may start a child with an id that it used under its first root. That name's carrier has ended.
Adding the run and a count to every name would avoid it, but operators look carriers up by workflow id. So only a name whose carrier has ended gets a suffix.
That costs one read of the root for each child.

## Resets

An activity's carrier was named after the run's original id, which a reset keeps. What a workflow did again after a reset was therefore a silent replay.
The name now has the current run's id. A reset is a person's request to run again, and a different activity in the same place would have got `KEY_REUSED`.

## Keys

The guide used a constant key, since each activity is its own carrier. But a proxy gives siblings with the same key and body the same upstream key, on purpose.
Two equal activities were then one request. `Key` and `activityKey` add a digest of the activity's name.

## A full manifest

`TOO_LARGE` was retried for good. It now ends the activity, but only one that takes its token: the others run, since the refusal shows that the root is live.

| other option | against |
|---|---|
| spawn when the token is first asked for | `Token` has no error, and `activityToken` cannot wait |
| fall back on the workflow's own token | Activities with a constant key would become replays of each other |
