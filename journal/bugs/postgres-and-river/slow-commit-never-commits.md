# pgguard rolled back every COMMIT that took over 10 s

Status: open.

Found by a tester of the connectors. A transaction whose deferred trigger took 12 s could never commit, although its caller had no deadline.

**Cause.** `COMMIT` had the fixed timeout of the guard's own steps, but it also runs the caller's deferred work.

**The attempt that failed.** `COMMIT` was allowed to run for as long as the caller's context, and 10 s more. That mended the case, and was undone: with no deadline, [a connection that fell silent hung the call](silent-connection-hangs-commit.md), which used to ask the table and return.
The timeout is also how the guard notices a lost reply. The next attempt should ask on another connection whether the server is still committing, and wait only then.

**What stays open.** All of it. Do slow work in the transaction's own statements, and not in a deferred trigger.

**Test.** test/cases/connectors/slow-commit-never-commits.py is expected to fail.
