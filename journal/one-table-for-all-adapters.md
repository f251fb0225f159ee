# One table for all adapters

## The problem

Each adapter had a test for each fault that had been found in it. The same kind of fault then turned up in the next one:
an error taken for proof in River, in the Python guard and at the MCP gateway. Those tests also asserted the outcome that the
adapter was meant to record, so a wrong rule and its test agreed with each other.

## The table

`test/integration/hostile` crosses four things.

| | values |
|---|---|
| how the work ends | answer, error, timeout, cancellation, killed holder, restart |
| when the effect lands | before that, after it, never |
| what the agent does | waits, hangs up, stalls, retries, has a twin |
| when the revoke begins | while the upstream works, or after the ending |

Ten drivers run it: the proxy, the gateway over HTTP and stdio, PostgreSQL, River's three kinds of worker, and the Go, Python
and TypeScript guards. That is 1,554 cells. Another 246 cannot exist: HTTP has no cancellation but a hang-up, and a River
agent has no connection to its worker. The table took 73 to 76 s on 14 shared cores, of which the proxy's own timeout is 60.

Four endings came later: a 421, a 201 with a job's header and a tenant, an error inside a 200, and a new upstream. The last three exist only at the proxy.
Every row but that of timeouts runs on the shipped timeout. `TestTheShippedTimeouts` waits it out: 605 s at the proxy and 307 s at the gateway.
The 421 showed that Node's `fetch` sends the request again by itself, so the TypeScript driver gives it a stream, which it cannot send twice.

The judge knows no expected outcomes. It has the upstream's list of effects with their times, the time of the acknowledgement,
the verified certificate and every byte that the agent read.

| question | chosen | not chosen, and why |
|---|---|---|
| When a late effect lands | As soon as the revoke is acknowledged, or else after 2 s | A fixed delay misses a false acknowledgement that is slower |
| What "delays by 1 s" is measured against | An agent that only waits, in the same process at the same moment | A plain limit would measure the machine, whose load average was 65 to 190 |
| How an open permit ends | First with no help, then by a declared time, and by a person only if the holder is not proved to have stopped | Always by a person: an adapter that never settles would pass |
| What shares a process | The 30 cells of one ending, which are killed together | One for each cell is 1,554 processes |

## What it found

The first run came after the known faults of each adapter had been mended. It failed in 24 cells.

| adapter | cells | what happened |
|---|--:|---|
| PostgreSQL | 20 | Work ran `ROLLBACK` and wrote on. The row landed 20 ms to 2 s after the acknowledgement, and the carrier was `rejected`. This was known, and the cells were written for it |
| Go guard | 4 | The agent hung up, the upstream answered, and the revoke waited until a time was declared. This was not known as a fault: the manual had a line of advice about it |

### An agent that hangs up on the Go guard

A handler gives `Do` its request's context, and `Do` gave that to `Act`. The proxy and the gateway had always kept the two apart.

| option | verdict |
|---|---|
| Keep the advice to pass `context.WithoutCancel` | The obvious code stays wrong |
| Never cancel `Act` | A shutdown, a deadline and River's `JobCancel` would no longer stop it |
| Delay by a minute only a cancellation that has no cause | Chosen. net/http reports a hang-up so, and River gives a cause |

A deadline that the agent itself sets, as gRPC allows, looks like the service's own. It still ends `Act` and leaves the permit open.

### Work that leaves its transaction

Only the last option was built.

| option | verdict |
|---|---|
| Refuse statements once the session is idle | Misses `ROLLBACK; INSERT` in one message, and `ROLLBACK AND CHAIN` |
| Make the session read-only outside the guard's transaction | A chained transaction stays writable. Behind PgBouncer the next statement goes to another session, and the setting to another client |
| Refuse the statement that would end the transaction | Chosen |

[An earlier entry](postgres-and-river.md#commit-in-the-work) called reading the SQL a guess. A search for the word is one. But inside a transaction block only
a top-level statement can end it, and splitting statements takes just the rules for quotes and comments. A test makes 4,000 texts of
awkward quoting and asks the server. Of the valid ones, 788 ended the transaction and 2,476 did not, and the guard agreed on each.

Statements on `tx.Conn()` would go unchecked. Returning nil was not chosen, since River reads the connection's query mode, so the work gets a closed one.
The cursor and the savepoint are gone, and `SET TRANSACTION` works again. The price is that the work cannot use `PgConn().CopyTo`, or
create a function with `BEGIN ATOMIC`, whose `END` looks like a statement.

## Whether the judge bites

Three faults are planted in the Go driver, and a test requires exactly these findings.

| fault | found |
|---|---|
| A 5xx is taken for "not done" | 10 late effects, 20 untrue certificates, 2 keys that acted twice |
| The answer quotes the service's key | 30 leaks |
| The act writes its answer to the agent | 4 delayed revokes |

Four more were put into the product by hand, for one run of the answer and error rows.

| fault | cells that failed |
|---|---|
| Secrets are not masked | 54 at the proxy, 46 at the gateway |
| A question outlasts the fence | 4 at the gateway |
| MCP's internal error is final | 10 over HTTP, 10 over stdio |
| A River worker's error is final | 12 |

## What it does not cover

No holder is paused, no upstream has a resolver but PostgreSQL and MCP's tasks, and a twin is the same carrier, never a sibling.
The adapters' own tests have those, so none of them was deleted. A stalled agent reaches the three guards only through the driver's handler.

## A failure under load

On a machine with five times as many runnable threads as cores, two cells of the gateway took 1.15 s, against 0.08 for their control. Their agent ignores a question, and the server sends its large answer
only once that is declined. With timestamps on a busy machine, the gateway learnt of the fence after 30 to 290 ms, and the answer then took 45 to 320 ms. The control's answer comes before the cut.
So we take the failure for that transfer, slowed by the load, though we did not reproduce it. Checking for a fence more often would save at most 0.3 s, at a cost to every long stream. Neither the gateway nor the limit was changed.
