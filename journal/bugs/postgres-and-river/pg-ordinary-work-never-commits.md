# Work that commits in plain pgx never committed under pgguard

Status: fixed.

**Found by** a tester of the clients. Each try gave `UNAVAILABLE`.

| work | cause | fix |
|---|---|---|
| `SET LOCAL ROLE` | The attempt's row was written under the work's role | It is written under the role that `Open` saw. The work's role is back for `COMMIT`. `RESET ROLE` would lose a role that the pool sets on connecting |
| A deferred trigger writes two rows whose check is deferred too | `SET CONSTRAINTS ALL IMMEDIATE` checked after the first row | That step has a savepoint. If it fails it is undone, and a second message writes the row and leaves the triggers to `COMMIT` |
| A statement named `end-session` | The name was read as `END` | A statement ends a transaction only if its second token fits PostgreSQL's grammar. A list of prepared names would miss those of `AfterConnect` |
| `bytea_output=escape`, with results as text | pgx could not read a committed row, so it was never resolved | The server gives it in hexadecimal |

The row and `COMMIT` still travel in one message, and the primary key still decides between holder and resolver.
Dropping the early check would let a trigger wait for a stopped process while it holds the row that a resolver needs. So the second message has a `lock_timeout` of 1 s.
Its triggers run after `synchronous_commit` is raised and might lower it, so that commit is confirmed as a lost one is, by writing the row again.

**Cost.** A commit has five more short statements in its message. Deferred triggers that fail run twice. Work that needs the second message takes three more round trips.

**Not changed.** Read-only work cannot write the row. A statement named just `commit`, and a function with `BEGIN ATOMIC ...; END`, are still refused.
A deferred trigger that does not fail still sees another's writes one statement at a time. `Prune` fails while transactions are read-only by default.

**Tests.** test/integration/postgres/habits_test.go.
