# One call's end threw away another's confirmation

Status: fixed.

Found by a tester of the connectors. The server asked on the session's own stream while other calls ran. Of five accepted orders, at most one was made.

**Cause.** The gateway gave such a question to any running call, and declined it when that call ended.

**Fix.** The question lasts until all the calls that were running at its arrival have ended. The last of them waits for the response to be sent, so none reaches the server without a permit. If one call's stream has ended before it could carry the question, the next call's is tried.

**Cost.** None was found.

**Test.** test/cases/connectors/parallel-call-discards-confirmation.py.
