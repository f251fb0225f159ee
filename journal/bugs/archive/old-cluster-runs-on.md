# An old cluster that cannot reach the store runs on beside its restore

Status: fixed: [a restore looks before it claims](../../restore-looks-first.md). The last seconds' rows are [an assumption](../../restore-lacks-last-seconds.md).

This is open, and so is its twin: a restore lacks the rows that had not been uploaded. Neither has a fix while "effects and revokes go on while the store is down" is a promise.

## Why no fix exists

Take two runs. In the first, the store is down for an hour. In the second, the cluster and its clients are cut off from the store and the operator for that hour, and the operator restores it.
Every node gets the same messages and reads the same clocks in both. The promise has it commit effects in the first, so it commits them in the second.

The restore cannot refuse instead. From its side, that cluster is as silent as one that has burnt down, and to take the place of such a one is what it is for.

For the rows, let the first run end with the loss of every disk. A row that was confirmed in that hour was nowhere else.

## What was considered

| idea | why not |
|---|---|
| A lease from the store, which the restore waits out | It is sound, and breaks the promise: an outage of one bucket would stop every service |
| The restore calls the old nodes | It misses the cluster that is cut off, which is the case. It has no key that they accept, and would dial addresses from an archive |
| The new cluster fences the old one at the upstreams | Only the operator can, by giving the new cluster new credentials and ending the old ones |

No token of the old cluster works in the new one, and each of the old roots gets an incomplete certificate that settles no carrier. So no certificate is untrue.

## Cases

`archive/old-cluster-runs-on` and `archive/restore-lacks-last-seconds`.
