# A failed read makes a revoke wait for another root's helper

Status: fixed.

**Found by** a tester of the MCP gateway. Under `--shared-process` and `--reads-have-no-effects`, a root's only request was a read that got -32603. Another root started a helper 5 s later. The first root's revoke was then still pending after 15 s.

**Cause.** The read's spare stays open until the fence, and then takes on every helper of the shared process. That is a stated cost of [an earlier fix](read-answered-with-error-starts-helper.md).

Release 0.6.0 does not have it: the revoke is acknowledged.

**Why it stays.** The gateway sees that the process has a helper, and not which request started it. The failed read may start one even during another root's call.
To give the helper to that call would be a guess, and a wrong guess is a false acknowledgement.

**Test.** [The case](../../../test/cases/connectors/failed-read-ties-revoke-to-others-helper.py).

**Later.** [A declared read is believed](../../declared-reads-are-believed.md) to start no helper, and gets no spare.
