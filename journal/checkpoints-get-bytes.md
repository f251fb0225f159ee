# A checkpoint gets only bytes

## The problem

A table gave its checkpoint the messages themselves, and another goroutine encoded them. To keep them still, the table copied a value at
its first `Get` during a checkpoint. That protected only callers who got a value anew each time. The outbox and the observed marks kept
their pointers, so a checkpoint could store them as they were some entries later. A webhook's span then named events that the checkpoint
lacked. After a restart the sender rendered an empty event, and panicked. Other tables had switched the copy off, on a promise that nothing checked.

Revoking for 45 s with a receiver that refused three events in four, and then killing every node, made two of three nodes panic at the next start.

## Options

| option | cost |
|---|---|
| Copy in those two places | None, and the next caller who keeps a pointer has the same fault |
| Encode at each `Put` | Not built. A root with thousands of holdings would be encoded at each rebind |
| Encode all at the checkpoint | Not built. Its pause would have no bound |
| Encode at `Trim`, once 256 values have changed | `BenchmarkMassRevoke` went from 84 to 93 µs for each root, and from 37 to 44 until it is acknowledged |
| **Encode four of the oldest at each `Trim`, and keep at most 8,192** | From 76 and 78 µs to 79 and 85, and from 36 and 34 to 37 and 34 |

The machine was overloaded, and runs of one program differed by more than that. The benchmark takes no checkpoint, so it leaves out what was
saved: the encoding on the other goroutine, and the copies. Spawns write no table, and did not change.

The checkpoint's type now has no type parameter, so it cannot reach a value. `Immutable` and the copying are gone.

The new risk is a change in place without a `Put`. The simulator's tests ran once with a table that encoded at every `Trim`, and
compared each cached value with its bytes at each checkpoint. They found none. Manifests give a checkpoint only bytes that are never overwritten.

## Damaged data

A queue whose span does not fit its keys gets its span from them when the shard opens. A gap that is left counts as sent. A replica whose
positions are behind its leader's takes the leader's once its queue is empty. On the data of the run above, all 16,218 events arrived.

Two things cannot be mended. An event that the old program dropped is gone. And a replica whose count of ended marks was stored ahead may
have left an observed service out of a root that it created while it replayed its log.
