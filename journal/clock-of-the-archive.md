# A root waits to leave by a clock that nobody can set

## The problem

An ended root keeps its upstreams' answers for an hour, and then leaves for the archive without them. The leader compared its wall clock with the time of the cut, in either direction.
A script stepped the clock by two hours just after a revoke, and within seconds a replay got `ANSWER_UNAVAILABLE`, for good.

## Options

| option | why not |
|---|---|
| Compare in one direction | A clock that is ahead still loses the answers, and one that was ahead at the cut keeps the root for as long |
| Each leader waits an hour by its monotonic clock | With an election every hour, no root ever leaves |
| The shard's clock for expiry | It is logged only while some root can expire, and it stops while the control group is suspect |
| **A clock in the stream's own entries** | Chosen. A leader seals a batch every 5 s anyway, so it costs no entry, and an election loses at most those 5 s |

The clock begins at the wall clock's time when the group rises to version 6. So the roots that were queued before, with wall times, need no conversion.

A root used to skip the queue if its cut was an hour old by the wall clock. That was a second way to the same loss, so every root now waits in the queue.
One whose revoke was pending for long, or that ended before the cluster had an archive, therefore stays an hour longer.

Blocks of the audit log still leave by the wall clock. They are read back from the archive, so nothing is lost if one leaves early.

## Test

`TestNoWallClockChangesWhenARootLeaves` steps the clock both ways, with one root in the queue and one about to join it, and changes the leader twice.
