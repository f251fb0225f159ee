# Two commits for nearly every revoke

[A revoke in two commits](two-commits.md) left out roots with a rebound carrier or an open permit. A trace of the storm showed what that meant:
of 1,833 revokes, 1,706 had a rebound carrier, 481 met an open permit, and 92 were acknowledged early. The others waited for a third commit.

## Rebound carriers

The acknowledgement says who holds each rebound carrier, and the certificate must say the same, whoever leads by then. So the holder has to be in the log first.

| option | verdict |
|---|---|
| Name the holder in the cut's entry | The cut would wait for the holder's shard to say that it is live |
| Name the newest holder by a fixed rule, with no entry | A new leader that finds this holder cut cannot tell whether it was live when its predecessor acknowledged |
| Release the carrier at the cut | Another root could then settle it while it still acts. The model has long had this mutant |
| **Commit the release's answer beside the fences, and let go later** | Built |

It costs the shard one more entry, which is done about 1.5 ms before the last fence. The name is dropped if the revoke has not been acknowledged within 250 ms,
so a revoke that waits an hour still names a holder that is live at its end. With more than 64 revokes under way nothing is named, since they share their third entries anyway.

## Open permits

A partition confirmed a fence only if no permit was open, because an open leaf is a new leader's proof that nobody has acknowledged. In the storm, such a permit closes about 1 ms later.
Now the partition may confirm when it closes, for 200 ms, and its open leaves say so. The first leaf that does not say so ends that for good.

Both rules went into `model/ack.pml`, which finds a counterexample for each of four new mutants, and the first into `model/fence.pml`, which grew from 32 to 65 million states.
The simulator needed a deposed leader that wakes just in time to take the late confirmation. No seed had one.

## Figures

These are 25 s of storm.json, on 18 of a machine's 32 virtual cores, while builds and tests ran on the others and on the same disk. Timestamps were compiled in.
The program is the same, with the two rules switched off or on, in the order off, on, on, off. Times are in ms.

| | acknowledged, p50 | p99 | certified, p50 | p99 |
|---|--:|--:|--:|--:|
| three commits | 6.7, 6.8 | 13, 41 | 8.2, 8.3 | 16, 43 |
| two commits | 6.2, 5.2 | 25, 12 | 8.1, 6.8 | 30, 17 |

All 1,750 revokes are now acknowledged early, where 76 were. That saves about a millisecond, which is one commit on this machine, and would be a round trip more between machines.
**These runs show no gain at p99,** which the other load decides. Two earlier runs with two commits had p99s of 13 and 18 ms, and 16 and 23 for the certificate.

At the median, a revoke spends 0.3 ms reaching the shard, 1.0 in the cut's commit, 3.5 until the last of twelve fences is confirmed, and 0.5 on the way back.
A fence's commit takes 1.6 ms even at an idle partition, because 36 logs sync at once on one disk.

**The goals of 10 and 15 ms at p99 are missed here.** The slow revokes come in bursts of 20 to 500 ms in which every group's commit is slow, which points at the disk. No step of the protocol stands out in them.

## What did not help

- **Confirming without waiting for the leaf.** The leaf adds only 0.1 to 0.3 ms at the median, so it stays in the same reply.
- **Less timer slack on the authority's nodes.** The medians did not move. The same run had the change above, and other load spoiled its tail.
- **Sending the certificate with the acknowledgement** was not built. The request for it now reaches the shard before the evidence is committed, so its round trip is already hidden,
  and it no longer waits for a quorum read. A certificate after two commits would need bytes that do not depend on which leader gathered the leaves, and they do.
