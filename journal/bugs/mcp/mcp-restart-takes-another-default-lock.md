# After an overlapping deploy, a crashed gateway's restart took another default lock

Status: fixed.

Found by the tester of [the default lock](mcp-crash-without-lock-file-holds-revoke.md). A new gateway was started, and then the old one was stopped.
The new one was later killed while a helper ran, and started again. The revoke stayed pending.

**Cause.** A gateway took the first free file. The dead one had held the second, and the clean stop had freed the first.

**Fix.** A clean stop leaves a mark beside its lock. A gateway prefers a free file with no mark, and then the one that was given up last,
since a clean stop may leave tasks too. The mark proves nothing: a wrong one can only cost a wait.
Going by the latest start would not do, since a gateway that came and went would hide the crash of an older one.

**Test.** `TestARestartAfterAnOverlappingDeployTakesTheDeadGatewaysLock`, in test/integration/mcp.
