# A COMMIT that was cancelled before its standby had it was confirmed

Status: fixed.

A tester of the clients cancelled a `COMMIT` that was waiting for a synchronous standby, and then promoted that standby. The agent had a 200 and the ledger a row, and the database had no charge.

**Cause.** PostgreSQL answers such a `COMMIT` with success and a warning. pgguard noticed a cancellation only if its own context had caused it. The resolver's `COMMIT` had the same mistake.

**Fix.** Both go through `commitDurably`, which reads the server's messages and takes a warning from `syncrep.c` for a failure. The holder then writes the row again, which waits for the standby, or leaves the permit open.
The pool is the caller's, so `OnNotice` could not be used. The warning is known by its source file, since its text may be translated, and the transaction sets `client_min_messages` so that no role hides it.
Setting that in every transaction was wrong: it hid the notices of deferred triggers, which the hostile table showed.
Writing to the connection ourselves also skipped pgx's check that it is not busy, so work that left rows open raced its own rollback and could commit.
`TestWorkThatFailsLeavesNoEffectAndNoPermit` showed that, and `commitDurably` now checks that, and that the connection is not closed.

**Cost.** One more statement in the same message. A pgx query tracer no longer sees that message.

**Test.** `TestACommitThatNoStandbyHasConfirmedDecidesNothing`, in test/integration/postgres.
