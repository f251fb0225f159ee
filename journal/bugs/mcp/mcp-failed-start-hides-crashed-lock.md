# A lock that only looked crashed hid a real crash

Status: fixed.

Found by a tester of the connectors. After an overlapping deploy and a start that failed, the running gateway crashed beside a helper. Its restart took the other default lock, and the revoke stayed pending.

**Cause.** A gateway chose by [the marks of clean stops](mcp-restart-takes-another-default-lock.md). A failed start, or an idle gateway that is killed, leaves none either.

**Fix.** A gateway lists the service's open permits as it starts. It prefers a free lock with a holder that the sink does not know to have stopped, and then one with a task. The marks decide between equals.

**Tried on paper.** Putting the mark back after a failed start misses the killed gateway. Holding every free lock makes the next gateway create more, without bound.

**Cost.** A start reads every page of that list. If two gateways have crashed with open permits, it still takes two starts.

**Test.** `TestARestartPassesOverALockThatOnlyLooksCrashed`, in test/integration/mcp.
