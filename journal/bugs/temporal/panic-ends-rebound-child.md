# A panic under FailWorkflow ended a rebound child

Status: fixed.

Found by a tester of the connectors. A revoked Go workflow panicked on the sweeper's cancellation, and its child was terminated.

**Cause.** The panic went past the code that keeps a revoked workflow open.

**Fix.** It is part of [the check of every ending](signal-handler-ends-rebound-child.md). While children are running, a panic in any coroutine is caught, and raised again once the workflow may close. A deferred wait would keep the stack, but the SDK refuses to block while a panic unwinds. The main function cannot return meanwhile, or it would swallow the panic.

**Cost.** The failure has the guard's stack trace. The first one is in the worker's log. A revoked parent's tasks fail until its children have ended, so that [mended code can replay it](mended-panic-cannot-replay.md).

**Test.** test/cases/connectors/panic-ends-rebound-child.py, and go-workflow-loses-live-work.py beside it.
