# Caveats that became defaults, and those that are assumptions

**Problem.** After [the table of hostile situations](one-table-for-all-adapters.md) passed, the manual still listed ways to get a wrong result,
a repeat or a leak under default settings. Each was closed in the product, or found to be something that no fence can see.
Except where a figure is given, the options were weighed on paper.

## Upstream keys across the upgrade

Adding the service to the derived idempotency key kept two services of one API apart. But it changed the key of every root in flight, so a
sibling that repeated a payment at an upgraded proxy paid twice. Adding headers to the digest did the same.

| option | verdict |
|---|---|
| Switch when the cluster's version rises | It only moves the moment of the double payment |
| Services that existed before keep the old key | Two such services of one API would collide for good |
| The partition remembers which roots acted before version 3 | Rows are filed under the root that they ran under, and earlier epochs may be archived. `Apply` would need to read them |
| **The root's id keeps the rule that it was created under** | chosen. It is one bit in the root's record, which each epoch inherits |

The bit travels in the token, as the top bit of the generation. The MAC covers it, narrowing keeps it, and older clients pass it on unread.
A rebound carrier's children take it from the root that they are born under, as they take their layouts.
A resolver has no token, so the end of the permit's holder says which key was sent. That is also right for a holder of the last release, which has no mark.

Two things remain. Roots from before the upgrade still share keys between services, which is the price of not paying twice. And a guard program of the last release sends
the old key whatever it is told, so those are upgraded before the last node. The bit decides nothing in the protocol, so the model has no part for it.
`TestARootKeepsItsUpstreamKeysAcrossTheUpgrade` runs the last release's program, and compares the keys that an API sees.

## Twins wait by default

`exclusive` was opt-in, so a guard that sent the derived key could have a sibling's 409 as a lasting refusal. Making it the default with a plain opt-out would
have left the unsafe pair of settings one flag away. The opt-out, `Distinct`, now also puts the carrier into the key, so no setting shares a key without waiting.
That mended a fault that nobody had listed: every River job has the key `work`, so two jobs of one root with the same arguments had one upstream key.

## River

A worker's unmarked error left its permit open, and River ran the job again under the next key while the first call might still land.
The job is now snoozed until that permit closes. The cost is real: with no declared time, a plain `return err` waits for a person.
A default delay would have been a guess at how long a call can take, which is the owner's to declare.

The job's token stays in `river_job`. The sink learns from the MAC that a carrier is in its manifest, so a worker cannot do without it.
Sealing it needs a secret that inserters share with workers, and inserters have no key. Dropping its right to spawn would break jobs that enqueue jobs, and it could still call the service.

## A process for each root

| option | verdict |
|---|---|
| Refuse to start a stdio server without the owner's word that it may be shared | Every documented command would stop working, and the only way on would be the leak |
| A process for each session, as MCP intends | Sessions are free to make, and siblings would not see each other's state |
| **A process for each root, at most 64** | chosen. `--shared-process` gives the old behaviour |

A root's first call now waits for a process to start. A fence ends that wait. A fleet with more busy roots than processes starts them over and over, and should share one or raise the bound.
My first run of the gateway's tests hung: several had one root release a call that another root held, which is the sharing that had just been removed.

A task with no `createdAt` is no longer looked for in another process, since only the date tells it from a later task with its id.
A URL with no sessions can restart unseen, so there the date is compared on every request.

## Smaller ones

- **A gRPC caller's deadline** is treated like a hang-up. Deferring every deadline would have broken the service's own timeouts, so the guard compares it with the call's.
- **`fsync=off`** makes the database's identity null. The statements that already check the identity then refuse to commit or void, also if the setting changes later.
- **Settling a guard's permit by hand.** A field by which guards identify themselves would have been refused by older nodes, and would have shut out resolvers on the raw API.
  Lists now spell such a permit with one more bit, which `Settle` refuses, and the command's own search through every open permit is gone.

## What stays an assumption

Keeping a permit open after `isError` would let any failing tool call hold a revoke, and after a 200 there is nothing else to wait for. SQL outside the transaction
and a cloned disk leave no trace that the guard can read. [The promises](../docs/promises.md#what-every-promise-assumes) state them.
An agent that provokes an answer which proves nothing still delays its revoke. That is a late acknowledgement, and never a false one.
