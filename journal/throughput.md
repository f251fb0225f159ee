# The most effects a second, against PostgreSQL

## The problem

The goal is twice PostgreSQL's rate at half its CPU. We had 1.4 times the rate of `COPY` at 1.15 times its CPU. [The runs of version 1](../bench/results/version-1.md)
have where that ended: the rate is about reached on one kind of machine, and **half the CPU is missed on both**.

## The profile

Three processes host every group, so each effect is checked once and applied three times.

| part | share of the nodes' CPU |
|---|--:|
| applying: the duplicate index, the tallies, the row, the service's own state | 38% |
| checkpoints, and Pebble's flushes and compactions | 25% |
| the front: TLS, decoding, the token's MAC, the payload's digest | 13% |
| the collector | 7% |

No function has over a tenth, and the largest are `memmove` and others that wait for memory. That is why the gap to PostgreSQL depends on the machine:
from EPYC family 25 to 26 an effect went from 14.9 µs to 8.7, and PostgreSQL's only from 15.4 to 12.6. Its driver computes the digests, and it keeps no tallies, tokens or receipts.

## What was tried

Single runs on family 26, unless it says otherwise. f5d728a carried 1.33 million a second at 11.8 µs.

| change | result | kept |
|---|---|---|
| Huge pages for the heap | 11.8 µs became 9.4. In the storm's 39 small processes they saved nothing, and the p99 was worse | for a node with four or more services |
| A fingerprint is hashed once, not three times; a seal reads its rows once; the leader warms only what it screens | Not measured apart from the [stalls](stalls-and-wake-ups.md) | yes |
| 40,000 in flight instead of 20,000 | The benchmark's setting. Figures from before it are not comparable | yes |
| A busy replica checkpoints less often (`experiments/runtime-settings/rare-checkpoints.patch` in commit 6d30ab2) | A tenth less CPU, but 30 GiB instead of 16, a worse tail, and more to replay | no |
| Denser filters | They broke the test of the memory limit | no |
| A profile-guided build (`experiments/profile-guided`) | None; see below | no |

Go has no setting for huge pages, so the node marks blocks of address space and lets the heap grow into them. The first version used one block of 16 GiB. A review
found that Go zeroes, and so touches, all of a block that begins in used memory. The blocks are now 16 MiB.

The profile-guided build ran alternately with c8f23b6 on family 25. Its profiles came from a 35 s cut of the storm with another seed, and from the throughput run itself.

| | CPU µs at full throughput | CPU µs in a 35 s storm | its ack p99, ms |
|---|--:|--:|--:|
| plain | 15.2, 14.9, 14.2 | 91.2, 88.8, 91.0 | 21.2, 21.7, 22.3 |
| profile-guided | 15.2, 15.3, 14.4 | 90.6, 92.1, 91.8 | 21.0, 22.1, 21.8 |

We expected 3 to 6%. Inlining does not shorten a wait for memory or a system call.

## What the rate cost at a restart

Timing a restart straight after this run gave 26 to 33 s, against under 2 s after the long history at the storm's rate. We profiled one. [It was fixed later](bounded-restart.md).

| part | time | why |
|---|--:|---|
| reading the log | about 9 s | Each node had 4.9 GB, which is nearly the whole run. A group checkpoints by its own bytes or after 30 s, so a quiet one can hold the shared log that long |
| replaying | about 22 s, on a quarter of the cores | Each partition opens the book of every root that it meets, which was 54% of the CPU, and reads its filters again. Long rounds also cost leaders their terms |

Checkpointing the group that holds the log, once the log is large, would remove most of the first. The second needs books to be read further ahead than 32 lookups.

## What would be needed for half

About 2.4 µs more of 8.7. Applying on only the leader and shipping the results would save some of two thirds of the first row, and give up replicas that check each other by
running the same code. Keeping rows only in the log, with Pebble for the index alone, would cut into the second, and make the shared log permanent. Neither was built.

## After the ledger's second design

One pair of runs at 4b9d26f, one after the other, gave 994,000 effects a second at 17.6 µs, against 604,000 at 20.4 for `COPY`. Both were far slower than in the runs above,
which we put down to the host. The ratios, 1.65 and 0.86, did not improve. [The ledger's entry](ledger-storage.md) has the attempts.
