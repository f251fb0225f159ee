# Fencing PostgreSQL transactions and River jobs

## The problem

A row keyed by the attempt's id lets either the holder or a resolver win. But an insert waits for an uncommitted row with the same
key. A holder that stops between its insert and its `COMMIT` would so hold up the resolver, and the revoke, for as long as it sleeps.
`TestAResolverDoesNotGuessWhileTheServerIsCommitting` shows that wait.

## Where the row is written

| option | verdict |
|---|---|
| First, and the resolver ends the holder's session | Not built. `pg_terminate_backend` takes a process id, and a pooled session can move on to another caller's transaction between the look-up and the signal. It also needs a privilege over the holder's role |
| First, with `idle_in_transaction_session_timeout` under 2 s | Not built. It would end every healthy transaction that thinks for as long |
| Last, and then `COMMIT` | Tried as a change of two lines, below. The window is one round trip, and a stop can land in it |
| Last, in the same Query message as `COMMIT` | Chosen. There is no window: the holder was stopped after each of the message's 325 bytes, and was voided each time |

A pipelined batch would not do, since the server runs each of its messages as it arrives. The price is that a stopped holder keeps its
business locks, as it would without the fence, and one empty round trip that retires pgx's handle.

Each rule was then removed, to see a test fail:

| removed | what happened |
|---|---|
| `SET CONSTRAINTS ALL IMMEDIATE` before the row | a deferred unique check waited behind another, stopped holder, with the row held; the resolver timed out |
| Raising `synchronous_commit`, in the holder or in the resolver | a crash lost the commit, or the void |
| Rewriting a row that the resolver finds | a crash lost a row that it had reported as committed |
| The resolver's own connections | it waited for ever behind a full pool |
| Keeping rows of open permits | a committed attempt resolved as failed |
| Keeping void rows | the holder woke and committed |
| One message | **the test of each byte still passed**, because it never stopped after the last. `TestARecordThatWasSentCommitsWithoutItsHolder` was added, and fails |

Pruning by age was not chosen: no age bounds an outage or a pause. The sink's list of open permits is a linearizable read, so it
proves that a committed row is done with. Nothing proves that of a void row.

## A job's identity

| question | chosen | not chosen, and why |
|---|---|---|
| The carrier's name | The caller's key, and a digest of kind and arguments | Random: a repeated insert acts twice. The job's id: it does not exist before the insert. The key alone: two jobs of one request collide |
| The effect's key | A constant, and [one more after each failure](who-may-void-an-attempt.md) | The job's id: a repeated insert makes two rows |
| How the parent's token arrives | In the context | In the insert's metadata: a client without the middleware would store it |
| A job with no carrier | An ordinary error | Cancelling: deploying the middleware would destroy the backlog. Running it: the fence would fail open |
| A job voided in mid-effect | Snoozed | An error: a rebound job on its last attempt would be discarded |

## Measured

On a 32-core VM with load averages of 26 to 125, so the figures are rough. The guides have the tables.

| work | runs |
|---|---|
| One caller, plain / recorded / fenced, at a load near 26 | 0.40–0.57 / 0.62–0.77 / 2.7–3.4 ms |
| The same at a load of 79 to 125, which the guide shows | 1.04–1.08 / 1.33–1.49 / 3.3–5.2 ms |
| 64 callers, fenced | 4,046–4,722/s, against 24,900–32,300/s recorded |
| 1,024 callers, fenced | 21,100–24,000/s |
| Acknowledgement with the holder's process stopped for 20 s | 149 to 171 ms, in four runs |

The gap at 64 callers looked like a limit on throughput. It is latency, about 14 ms an effect, and closes with more callers. Where
in the three calls to the sink that time goes was not profiled.

## Assumptions, and where they were checked

| assumption | source that was opened |
|---|---|
| An insert waits for an uncommitted row with its key | PostgreSQL 15 manual, "Index Uniqueness Checks" |
| `ON CONFLICT` acts on rows outside the snapshot only at Read Committed | "Transaction Isolation" |
| With `synchronous_commit` off a reported commit can be lost; `on` waits for the disk and synchronous standbys | "Write Ahead Log" settings |
| Ending a session needs its role or `pg_signal_backend`, and may only mean that a signal was sent | "System Administration Functions" |
| `lock_timeout` bounds each wait for a lock | "Client Connection Defaults" |
| The server runs no part of an incomplete Query message | by test, on 15.18 |
| `Commit` sends `CommitQuery`; a failed rollback closes the connection | pgx 5.13.0, `tx.go` |
| The pool destroys a connection that is busy or in a transaction | `pgxpool/conn.go` |
| Every insert, fast and periodic ones too, passes the middleware, inside a transaction; one failure drops a whole batch of periodic jobs | River 0.51.2, `client.go`, `internal/maintenance/periodic_job_enqueuer.go` |
| Cancel and snooze are found with `errors.As`; a snooze gives its attempt back; a job's timeout and hooks are inside the middleware | `internal/jobexecutor/job_executor.go`, `error.go` |
| Metadata that a worker sets is merged whether or not it fails | `metadata.go` |
| Rescue runs every 30 s, for jobs older than an hour by default, and may discard | `internal/maintenance/job_rescuer.go`, `client.go` |

A failover has [its own entry](who-may-void-an-attempt.md). Not checked: that a `COMMIT` cancelled while it waits for one reports success (the code assumes the worst),
and servers other than version 15.

## What counts as proof in River, PostgreSQL and the SDKs

Trials on a running cluster found acknowledgements before an effect had landed, and carriers certified as `rejected` that had acted.
Each River and PostgreSQL case was first made a failing test against real servers. Only the chosen way was built, unless a number says otherwise.

### A worker's error

The middleware looked inside an error for `*url.Error` or `*net.OpError`, and ended the permit if it found neither. A gRPC
status and a timed-out read of a body have neither, and the effect landed 1.8 s after the acknowledgement.

| option | verdict |
|---|---|
| Add those two types | The next library has a third |
| Keep the permit open only if the job's context has ended | A worker's own, shorter timeout does not show there |
| Keep it open unless the worker marks the error | Chosen |

The price is that an ordinary failing job holds its root's revoke until a declared time or a person ends it. `NotDone` says too
much for a run that did half its work, and `ResultLost` stops its retries, so `Finished` was added.

### A worker that calls Act

`Act` gave the worker's permit back as `failed` and took a voidable one. A worker that had sent mail first was then `rejected`.
Writing that test showed two more: a rolled-back transaction did the same, and mail sent after `Act` landed after the acknowledgement.

| option | verdict |
|---|---|
| Settle the first permit as `unknown` | Every job that succeeds would be indeterminate, and mail after `Act` still escapes |
| Three permits: before, in and after `Act` | The first must close before the second's outcome is known. If the third is refused, `Act` would have to unwind the worker with a panic |
| One permit from the worker's start to its return | Chosen, and the exchange is deleted |

This gives up something real. Outside `OnlyAct`, a process that stops or dies in its transaction now holds the revoke, where a resolver
used to void it. That void was only right if the worker did nothing else, which is exactly what `OnlyAct` declares.

### Twins

Every row of a carrier walked past a failed run's key, so a twin repeated a run that River would never have retried.
The worker cannot tell whether a run is the last, since a job can be cancelled from outside at any time. So a failed run's receipt
now names its row, and only that row may act under the next key. The sink had no change: an open permit could already keep an answer.

### One unique job from two roots

River skipped the second insert, and the job was cancelled with the first root. The second inserter was also handed the first's row, with its token.

| option | verdict |
|---|---|
| Rebind the job's carrier to the second root | Needs an issuer's key, which inserters lack, and runs one root's arguments on another's authority |
| Refuse the second insert | A revoked root's scheduled job would block live roots until its time |
| Mix the root into the unique key | Chosen. Two live roots get two jobs |

### COMMIT in the work

The guard looked at whether the session was idle, and after `COMMIT AND CHAIN` it is not. Noticing it afterwards is not enough either: a voided
holder could commit by itself after the acknowledgement, which a test showed.

| option | verdict |
|---|---|
| Search the SQL for the word | A guess, in a language with comments, quoting and synonyms |
| A deferred trigger that wants the attempt's row | Needs a migration, and the work's own `SET CONSTRAINTS` would fire it |
| A cursor `WITH HOLD` whose query fails | Chosen. The server runs it only at commit, and the guard closes it first |

A savepoint shows whether the transaction is still the same one, also after an error, when no query can run. Both travel with `BEGIN`.
The cursor takes the snapshot, so the work can no longer begin with `SET TRANSACTION`, or lock a table ahead of a repeatable read's snapshot.

The cost was within the noise. These are three alternating runs of `BenchmarkInsert/recorded`, on 22 cores of a shared VM:

| | before | after |
|---|--:|--:|
| one caller | 0.80 to 1.00 ms | 0.74 to 0.82 ms |
| 64 callers | 24,600 to 28,000/s | 25,900 to 28,000/s |

That left work which runs `ROLLBACK` and goes on writing. [The fix for it](one-table-for-all-adapters.md#work-that-leaves-its-transaction) replaced the cursor and the savepoint.

### A resolver that cannot get through

After a failover the resolver's own connections stayed on the old primary, which was up and read-only. It now drops a connection that
could not decide, and then tries each configured host for the one that the attempt was admitted for.

Behind PgBouncer, those connections reserve nothing: three stopped holders filled a pool of three, and the revoke was still pending after a minute.

| option | verdict |
|---|---|
| Pin a server connection with an open transaction | Twenty processes would pin all of a default pool |
| A second, direct connection string | An option, so the default would still hang |
| An idle timeout on every effect | Ends healthy, slow transactions of services that never had the problem |
| That timeout, 5 s, only behind a pooler | Chosen. The test's revoke goes through when it ends |

Transactions that do not go through the guard can still fill the pool, unless the role has such a timeout.

### The SDKs

An act's value of an unknown type counted as done. A list of response types would be another guess, so only `Result` and nothing are understood.
In TypeScript a `Response` has a `status` and a `body`, and fits `Result`; so the value must be a plain object with no other fields.
Go had the same fault in another form: a `Result` with the status 202 and no kind was committed.

The HTTP clients add the token for each hop. They leave it out after a redirect from elsewhere too, since a third party could otherwise
send the agent to the proxy with a request of its choice.

## What the guard costs

A transaction of one row, on PostgreSQL 15 with `fsync` and 64 connections, and three nodes. All shared 22 cores of a busy VM.
Each figure is from version 2, and is the median of three runs of `go test -tags integration -run '^$' -bench Insert ./test/integration/postgres`.

| | plain | with the attempt's row | with the permit too |
|---|--:|--:|--:|
| one caller | 0.5 ms | 0.8 ms | 2.4 ms |
| 64 callers | 53,700/s | 26,000/s | 10,000/s |

No connection is held while the permit is opened and settled.
