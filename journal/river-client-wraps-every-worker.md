# riverguard makes River's client

River runs a worker's own middleware outside all of the client's. The fence was client middleware, so it needed each such worker to be wrapped, and refused a job whose worker was not.
That refusal came too late: the middleware had begun, and a job of a revoked root sent its notice once. [Three fixes](bugs/postgres-and-river/river-worker-middleware.md) had each closed one way past the check.

## Options

| option | verdict |
|---|---|
| A further check inside a job | River calls no code of ours between a fetch and the worker's middleware |
| Take River's `Workers`, and wrap each by reflection | A worker sits in a generic type, and reflection cannot make a new instance of one |
| Our own `Workers`, a constructor, and private middleware | Chosen. An unwrapped worker cannot be put into a fenced client, and an old program fails to compile |

`NewClient` makes the fence the first plugin, so every other middleware and hook runs inside it, wherever it is listed. That deleted the check of the order, the list `NoEffects`, and the reflection on the client and its workers.
Only the state of resumable steps is still read by reflection.

The cost is that tracing middleware no longer sees a job that the fence cancels or snoozes before it starts. River's events still show those. And a library that adds its own workers to a `river.Workers` needs a client of its own.

## What River calls after the middleware has returned

| code | now |
|---|---|
| A worker's `NextRetry` | The wrapper calls it inside the fence, as soon as the worker has failed, and gives River that answer. It cannot be refused, since an embedded default looks like any other method. A job that is rescued from a dead process gets the client's policy |
| `ErrorHandler`, `RetryPolicy`, `JobStuckHandler` | Refused, unless the owner sets `HandlersHaveNoEffects` |
| A worker's `Timeout`, and the decoding of arguments | Inside the fence in a run. River's rescuer also calls them, for a job whose process has died, and must get true answers. The guide says so |

We first meant to run the error handler under the permit too. But it would miss every error of the fence itself, such as a wrong key, which is what people want reported.
And its effects would make a worker's `NotDone` untrue. Effects belong in worker middleware, which sees the worker's error under the permit.

## A job that a person settles as committed

A worker that died after its payment left an open permit. A person found the payment and settled `committed`, and the job completed, although its worker never shipped.
An earlier fix marked a worker that *failed* after `Act`, but a dead process writes no mark.

The mark is now the other way round. A job records that its worker *finished*, where that alone has not committed the permit, as after a 202. A receipt that a person has settled completes the job only with that mark, and otherwise cancels it with an error that says what is left to do.
A lost mark therefore cancels a job that was whole, and never completes one that was not. A twin of such a job has no mark, and is cancelled too. Kinds in `OnlyAct` complete, since their `Act` is all that they do.

A second reader feared that a settlement with no person's name would now complete such a job. The sink refuses one for a guard's permit, and no resolver takes a whole worker's, so none was found.

**Tests.** `client_test.go`, `TestAJobDoesNotCompleteWithoutTheRestOfItsWorker` and `TestAKilledWholeWorkersJobIsCancelledIfAPersonFindsItsEffect`, in test/integration/river.
