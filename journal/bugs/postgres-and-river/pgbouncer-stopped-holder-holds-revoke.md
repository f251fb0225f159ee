# Behind PgBouncer, a stopped process holds up a revoke

Status: open.

**Found by** a tester of the clients, with a pooler of 5 connections. The revoke was pending after 50 s. Nothing is lost, and no answer is wrong.

**Cause.** The resolver shares the pooler's connections with the effects. Only `SET LOCAL idle_in_transaction_session_timeout` frees those of a stopped process, and it failed in two ways.

**Open: a statement fails after its process has stopped.** The error undoes `SET LOCAL`. The role's own timeout is not undone.
A savepoint before the work's first query kept the timeout, and was taken out again. The work's rows then had a subtransaction's id, and a tester's history trigger, which knows its own rows by `xmin`, silently committed other data. A stall is better.
A session's `SET` would survive too, but after a failed `COMMIT` it would stay with the pooler's next client.

**Open: a process stops within a statement,** such as `CopyFrom`. Its session is active, so the timeout does not run, and healthy transactions that wait for its locks fill the pooler.

| attempt | result |
|---|---|
| A `lock_timeout` of 5 s for the waiting transactions | Tried, as the role's setting. With 60 calls on 20 connections the revoke was still pending after 50 s: the resolver's own 5 s end in the pooler's queue. It also fails healthy work |
| Keep a reserved connection in a transaction, so that it keeps its server | Not built. As many processes as the pooler has connections would stop all work |
| Read all of a `CopyFrom`'s rows first | Not built. It takes unbounded memory, and a process can still stop while it sends them |
| A process that calls `Open` on a direct connection | Acknowledged at once. The guide now advises it. The library cannot find such a connection by itself |

**Tests.** `TestBehindAPoolerWorkWritesAsItsTransaction` in test/integration/postgres. What is open: [the script](../../../test/cases/clients/pgbouncer-stopped-holder-holds-revoke.py), which shows the first way with `aborted`.
