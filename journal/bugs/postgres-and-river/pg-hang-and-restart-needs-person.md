# A process that died while PostgreSQL hung left a permit for a person

Status: fixed.

**Found by** a tester of the clients. PostgreSQL hung, a request arrived, its process was killed, and the server was restarted at the same address. The revoke stayed pending.

**Cause.** An attempt whose mark took over 2 s was [pinned to the server's run](pgbouncer-queue-fails-marked-effects.md), so no later run could void it. That was meant for a pooler's queue, and was done without one too.

**Fix.** Only an attempt behind a pooler is pinned. Otherwise the mark is tried on the caller's pool, for 10 s more, and then the attempt is admitted as unmarked.
It is never begun, so any server with the last mark may void it. The conditions for a void are unchanged.

**Cost.** While the server hangs, an admission waits up to 12 s, not 2 s, and that try ends as `UNAVAILABLE`. Behind a pooler a hang looks like a queue, so the guide's limit stays.

**Test.** `TestWithNoPoolerAnAttemptWhoseMarkIsLateCannotActAndIsVoidedAfterARestart` in test/integration/postgres.
