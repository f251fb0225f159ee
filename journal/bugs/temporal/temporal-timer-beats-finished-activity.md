# A timer won against an activity that had finished before it

Status: fixed.

A tester of the Temporal interceptors raced an activity against a timer, with the worker down until both were in the history. The workflow took the timer's branch, and paid twice.

**Cause.** To wait out a suspension, the interceptor gave the workflow a future of its own, and filled it from a coroutine or after further microtasks. So every result came after the other events of its task.

**Fix.** The fence now works below the interceptors' level, where a call is already encoded and a result arrives in the history's order.

- In Go it stands in for the SDK's environment during one call, and fills the future in the SDK's own callback.
- In TypeScript the workflow gets the SDK's own promise. The fence takes the job of a suspended attempt out of the activation, and sends the same command again.

A version marker keeps earlier runs as they were, and the tests replay histories of 0.4.0 in which the timer won.

| other option | against |
|---|---|
| a retryable error, or waiting in the worker | Both spend attempts under a suspension |
| in Go, returning the first attempt's own future | Its cancellation would name an activity that has closed, on which the SDK panics |

**Cost.** One marker for each run that calls an activity or a child. A worker of 0.4.0 [cannot serve such a run](temporal-rolling-workers-wedge-run.md).
Go's `internalbindings` and TypeScript's internal interceptors are public, but Temporal does not promise to keep them.

**Test.** The scenario `order of results`, in test/integration/temporal, for both languages.
