# pgguard leaves deferred triggers to COMMIT

## The problem

pgguard writes an attempt's row just before `COMMIT`. Deferred triggers then run while the transaction has that row, and one may wait for the lock of a process that is stopped.
A resolver needs the row, so the revoke would wait too. [The first design](postgres-and-river.md) therefore ran them early, with `SET CONSTRAINTS ALL IMMEDIATE`.
[Its first fix](bugs/postgres-and-river/pg-ordinary-work-never-commits.md) put that in a savepoint, and ran them again at `COMMIT` if they failed.

Then a trigger that charges once for each transaction, and knows its rows by `xmin`, charged 90 where a plain transaction charged 30.
The savepoint looked like the cause. A test that runs the same work both ways showed that running early was the cause:

| a deferred trigger that | plain | run early |
|---|---|---|
| knows its transaction's rows by `xmin` | one fee | three fees |
| counts what another trigger has written | 6, six times | 1, 2, 3, 4, 5, 6 |
| catches an error of another trigger | no error | "too early", three times |
| takes numbers from a sequence, before a check that passes only at the end | 1, 2, 3 | 2, 3, 4 |

## Options

Only the last was built.

| option | verdict |
|---|---|
| Take the savepoint out, and add an option for triggers that pass only at `COMMIT` | It mends the first row only, and the default stays wrong |
| Rehearse in a savepoint that is always rolled back | Every trigger runs twice, so sequences jump, and the real run can still wait |
| A plain `COMMIT` with `lock_timeout` | Ordinary contention fails, and `EXCEPTION WHEN OTHERS` catches the timeout and commits other data |
| Write the row from a cursor `WITH HOLD`, which `COMMIT` reads after the triggers | Exact, and it cancels nothing. But a cursor can write only through a function, so every user would need a migration |
| **A plain `COMMIT`, which a resolver cancels if it waits for a lock** | Exact, with no migration. `WHEN OTHERS` does not catch a cancellation |

After its row, the transaction takes a shared advisory lock whose key is a digest of the attempt's id. A resolver that has waited 500 ms for the row
looks for a session that has this lock and waits for another, cancels its statement, and tries again. The primary key alone still decides the outcome, so a cancellation that misses costs only time.

A trigger could lower `synchronous_commit` after the guard had raised it. The held cursor serves here after all: its query sets that, and needs no function.
The second message, the savepoint, the timeout and the list of errors that chose between them are gone.

## The cost

The first design turned down `pg_terminate_backend`, because a session can move on between the look-up and the signal. That can happen here too, within one statement,
and only if a wait of over 500 ms ends just then. Another statement on that connection is then cancelled, as with any late cancellation by a client.

A role can cancel only the sessions of roles that it belongs to. If the holder and every resolver log in as unrelated roles, the holder is dead, and its `COMMIT` waits for a stopped process, then the revoke waits too.
A deferred trigger that is merely slow now holds the revoke until its `COMMIT` ends.
So does a trigger that sends a stopped holder more notices than its socket takes. That follows from the code, and was not tried.

**A second reader's attempts** found no other data than a plain transaction's, and no commit after a void.

| attempt | result |
|---|---|
| End the lock's wait within milliseconds of the cancellation, 240 times on PostgreSQL 18 | 106 committed and 134 were voided. The resolver, the holder and the data agreed each time |
| Eight more kinds of work, at two isolation levels, on 15 and 18: deferred foreign keys, a temporary table, another role and search path, `lastval`, savepoints, a statement timeout, `TRUNCATE` and `NOTIFY` | The same as in a plain transaction |
| The tests of deferred triggers, on 18 | They pass, so there too the held cursor is read after the triggers |
| A resolver whose role may not cancel the holder | It says so, and later finds the commit. This is now cancel_test.go |

**A wrong turn.** The lock's key was first written with as many digits as it had. The test that stops a holder after each byte of its message needs one length, so the key is padded.

**Tests.** test/integration/postgres/deferred_test.go, and `TestADeferredCheckBehindAStoppedHolderDoesNotHoldUpTheResolver`, which is unchanged.
One case of habits_test.go expected a lock timeout after 1 s. `TestADeferredTriggerWaitsForItsLockUntilAResolverComes` replaces it.
