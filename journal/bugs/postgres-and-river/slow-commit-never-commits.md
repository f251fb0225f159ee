# pgguard rolled back every COMMIT that took over 10 s

Status: fixed.

Found by a tester of the connectors. A transaction whose deferred trigger took 12 s could never commit, although its caller had no deadline.

**Cause.** `COMMIT` had the fixed timeout of the guard's own steps, but it also runs the caller's deferred work.

**The attempt that failed.** `COMMIT` was allowed to run for as long as the caller's context, and 10 s more. That mended the case, and was undone: with no deadline, [a connection that fell silent hung the call](silent-connection-hangs-commit.md), which used to ask the table and return.
The timeout is also how the guard notices a lost reply.

**Fix.** After each 10 s the guard asks on another connection whether the session that has the attempt's advisory lock is still working. It waits on only then, and only while the caller's context lasts. A wait for a standby or the client is no work, and ends as before. So did [a wait for a lock](commit-that-waits-for-lock-fails.md), at first.
The timeout had also freed a revoke from an endless trigger. So a resolver now cancels a `COMMIT` that has worked for 10 s, as it does one that waits for a lock.

**Cost.** A lost reply is noticed up to 2 s later. A resolver of 0.6.0 waits for a slow `COMMIT`, and leaves the cancellation to a newer process.

**Test.** test/cases/connectors/slow-commit-never-commits.py, and endless-commit-holds-revoke.py beside it.
