# Behind PgBouncer, a stopped process holds up a revoke (narrowed)

**Found by** a tester of the clients, with a pooler of 5 connections. The revoke was pending after 50 s. Nothing is lost, and no answer is wrong.

**Cause.** The resolver shares the pooler's connections with the effects. Only `SET LOCAL idle_in_transaction_session_timeout` frees those of a stopped process, and it failed in two ways.

**Fixed: a statement fails after its process has stopped.** The error undid `SET LOCAL`. Now a savepoint goes before the work's first query, so an error undoes only what follows that.
It cannot go with `BEGIN`, since it forbids `SET TRANSACTION`. So an error in a leading `SET`, or in a text or batch that begins with one, still undoes the timeout.
A session's `SET` would survive too, but after a failed `COMMIT` it would stay with the pooler's next client.

**Cost.** Behind a pooler, for a role with no timeout of its own: one more round trip and one subtransaction for each effect. `pg_export_snapshot` fails in it.

**Open: a process stops within a statement,** such as `CopyFrom`. Its session is active, so the timeout does not run, and healthy transactions that wait for its locks fill the pooler.

| attempt | result |
|---|---|
| A `lock_timeout` of 5 s for the waiting transactions | Tried, as the role's setting. With 60 calls on 20 connections the revoke was still pending after 50 s: the resolver's own 5 s end in the pooler's queue. It also fails healthy work |
| Keep a reserved connection in a transaction, so that it keeps its server | Not built. As many processes as the pooler has connections would stop all work |
| Read all of a `CopyFrom`'s rows first | Not built. It takes unbounded memory, and a process can still stop while it sends them |
| A process that calls `Open` on a direct connection | Acknowledged at once. The guide now advises it. The library cannot find such a connection by itself |

**Tests.** `TestAHolderThatStopsAfterAnErrorGivesPgBouncerItsConnectionBack` in test/integration/postgres. What is open: [the script](../test/cases/clients/pgbouncer-stopped-holder-holds-revoke.py).
