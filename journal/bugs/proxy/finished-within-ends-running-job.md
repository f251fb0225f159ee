# The declared time ended a job that was seen to run

Status: fixed.

**Found by** a tester of the proxy. With `--job-url` and `--finished-within 2s`, eleven polls said "running", and the revoke was acknowledged. An MCP task ended the same way.

**Cause.** The sink applied the time to every permit whose holder had stopped. It is a fact about requests, and a job begins where its request has finished.

**Fix.** No declared time ends a permit whose reference names a job or a task. A job that cannot be followed has such a reference too.

**Cost.** A job or a task whose end is never seen needs a person, also with that declaration.

**Tests.** `TestOnlyItsFinalStatusEndsAJob` and `TestADeclaredTimeEndsNoTask` in guard/httpguard.
