# A revoke that met a starting stdio process did not wait for its helpers

Status: fixed.

Found by a tester of the connectors. A server started a worker, and took seconds to get ready. Its root was revoked meanwhile. The revoke was acknowledged at once, and the worker acted until the start was over.

**Cause.** The call gave up at the fence or at its timeout, and its permit failed. Only a process that has started can have a hold.

**Fix.** The call stays until the start is over, and then looks for helpers as any other does. Once only fenced calls wait, the start is broken off and its processes are killed.
A failed start that may have left some is not tried again, and its calls' permits stay open. So a supervisor that could start nothing now exits with 0, which means that nothing is left.

**Tried on paper.** Breaking off a start at a timeout too would keep a server that starts more slowly than `--timeout` from ever serving.

**Cost.** A revoke waits for the kill, or for the start if a rebound carrier needs that. An agent whose call times out during a start may be told `OUTCOME_UNKNOWN`, although its permit then fails.

**Test.** `TestNoHelperOutlivesAnAcknowledgement` in guard/mcpguard, "a revoke meets a start".
