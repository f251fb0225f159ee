# A Go workflow that started children from coroutines was stuck

Status: fixed.

A tester of the Temporal interceptors used one context for the options of children that several coroutines started. Each workflow task panicked.

**Cause.** `ExecuteChildWorkflow` blocked until the carrier was spawned, on a context that belonged to another coroutine. We had believed that it must, since only the SDK can make its future.

**Fix.** The SDK makes the future at once, and the fence holds the command back in [its stand-in for the environment](temporal-timer-beats-finished-activity.md). Runs that began on 0.4.0 still block, so that they replay.

**Cost.** None. **Test.** The scenario `arguments`, in test/integration/temporal.
