# Three costs that grew with history

## Lists of acknowledged roots

A list of acknowledged roots by label read every root that the shard had ever had.

| option | verdict |
|---|---|
| An index that each replica keeps for itself | It needs no version. But a node that goes back to the older program, or gets its snapshot, would have holes and not know |
| An index that `CreateRoot` writes | Up to 33 more keys on the agents' path, for roots that are in memory anyway |
| **An index that the final entry writes, since version 3** | Built |

A list takes its candidates from the rarest of its terms and from the roots that are not final, and checks each record, so a hash's collision costs one read.
Roots that became final earlier are filed by commands of 128, and until that is done a list reads everything, as before. In the test, two lists among
4,096 dead roots read at most 20 keys. A list by a part of the id still reads all history, though no longer on the shard's goroutine.

## Amendments

Each amendment made a revision, which is a whole certificate with all earlier amendments. So 2,000 took 86 s, against 3.7 for 200.
A revision that held only the difference would need a new format, and every verifier would need the whole chain. Instead, amendments within a second of each other
share a revision. A request for the root's status or certificate makes it at once, so only a list can lag.

The first attempt still made a revision for most amendments. The loop that stores a revision asked the partitions again until they had nothing new,
and so chased a stream of amendments. It now stops once it has what there was when it began.

A caller that fetches the certificate after each amendment still pays for all of them each time.

## The disk's reserve

A small root at 12 services reserved 18.9 kB, and its revoke wrote 5.3. Half of the reserve was a second copy of everything, "for the log, or a compaction". But the log
has a bound of its own, and a compaction rewrites a small part of a large store. The second copy is now capped, at 128 MiB for a shard, so a large fleet's root reserves 9.5 kB.

The rest of the gap is compression, and services at which a carrier never acted. Neither can be counted on, so it stays. The sizes of a root's parts did not change,
since the older program reads the same stored total. `experiments/lowdisk` was not run again.
