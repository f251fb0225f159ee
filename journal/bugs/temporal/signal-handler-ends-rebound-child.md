# A signal handler's failure ended a rebound child

Status: fixed.

Found by a tester of the connectors. A revoked TypeScript workflow closed at once when its handler threw, and Temporal terminated its rebound child. A panic, a cancellation by id and a refused key then did the same.

**Cause.** Each earlier fix guarded one path through the workflow's code. But a workflow ends a child with only two kinds of command, a close and a cancellation, and the SDKs make those on more paths than an interceptor of the main function sees.

**Fix.** The rule is now about the commands: neither kind leaves a fenced workflow until the cluster has said that it is live, and "cannot tell" is no answer. In TypeScript, `Endings` holds them between the SDK and the core, whatever code has made them. Go's SDK has no such place, so the guard wraps every coroutine and both calls that cancel by id. Markers let running workflows replay as they ran.

**Cost.** One local activity for each such ending. A cancellation by id now waits while the cluster is silent. A revoked workflow's other code runs on while its close is held, and its activities are refused.

**Other ways.** [Starting every child with `ABANDON`](parents-timeout-ends-rebound-child.md) would cover every close, but no cancellation, and it changes what live workflows do.

**Test.** test/cases/connectors/signal-handler-ends-rebound-child.py, and go-workflow-loses-live-work.py and typescript-workflow-loses-live-work.py beside it. Those two also end live workflows, and replay the history for every task.
