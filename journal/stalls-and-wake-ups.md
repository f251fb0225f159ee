# Stalls and wake-ups

## The problem

After [the first work on the storm](storm-latency.md), the acknowledgement's p99 was 29 to 34 ms against a goal of 20, and an effect cost 100 µs.
An acknowledgement waits for the slowest of twelve partitions, so a stall of any one group's goroutine is in every revoke's tail.

The runs here are cuts of the storm, 20 to 30 s long, on a 32-core EPYC of family 26. It is much faster than the family 25 of the earlier
entries: **f5d728a, before any of this, already met every limit of the storm on it.** They are single runs unless two figures are given, and the host's speed
drifted by up to a half, so only neighbours compare. [The runs of version 1](../bench/results/version-1.md) have whole runs on both machines.

## Stalls

Timers around each round of each group, and around each sync, named four. None showed in a CPU profile, since each is rare.

| stall | length | cause | now |
|---|--:|---|---|
| A checkpoint begins | 15 to 50 ms on a shard, 4 to 45 on a sink | A table copied each changed cell, to freeze it | A frozen cell is copied when it is next used |
| The index of pending rows grows | 20 to 51 ms | One table doubled all at once | 256 tables, which double one at a time |
| A compaction ends | every sync on the disk, up to 35 ms | The file system discards a removed file's blocks at once | The file shrinks by 2 MiB at a time |
| A leadership returns after a restart | 1.6 s, in a scripted test | "Caught up" meant within 1,024 entries, whatever their size | It means having applied what was committed two or three ticks ago |

The third was not ours to see in any Go tool. Removing 64 MiB beside a loop of syncs held one up for 7 ms, and in steps for 0.9. With 100 million
effects of history, the steps took the log's worst stall from 35 ms to 9, live p99 from 14.8 to 10.2, and the acknowledgement's from 13.9 to 11.4.

## Wake-ups

The storm makes about 200,000 context switches a second, and on this virtual machine one costs about 30 µs. That is most of the
difference between 67 µs an effect in the storm and 9 at full throughput.

| change | result | kept |
|---|---|---|
| A batch's external effects wait for each other at each step, for at most 1 ms (`muster`) | The busiest leader's writes fell from 7,400 to 3,550 a second. Before, the first goroutine to run sent the next message alone | yes |
| In a storm a rebind's grants wait up to 40 ms, to travel with the next fence | Fewer entries in every partition. A rebind's answer is that much later; a revoke's never is | yes |
| A rebind reads behind a quorum only before it says `NOT_FOUND` | Its other refusals rest on facts that never change | yes |
| A final dossier without a quorum read (in 1dfba5a) | 0.2 ms sooner, but a certificate more often overtook the end of a carrier | no |
| The client lingers for 6 ms (`experiments/fewer-wake-ups/linger.patch` in commit 6d30ab2 has it at 5) | 58 µs, but live p99 rose from 7.5 to 10.4 ms | no |
| The leader sleeps through its own sync, and arms no hedge (`leader.patch` there) | About 2.5% | no: within the noise, for a subtler rule |
| Writing to a peer on the group's goroutine (`experiments/peer-inline-write` in commit 6d30ab2) | 69.5 and 70.2 µs, against 68.7 and 66.5 | no |
| One thread for each sink | 49 µs, but an acknowledgement's p99 of 89 ms | no |
| No timer slack | 79.8 µs | no |
| A slack of 1.5 ms | 63 to 66 µs against 66.5 to 68.7, but each p99 rose by 1.2 to 1.6 ms | no |
| Long polls for the resolver | Not built. With slow upstreams, the acknowledgement's 150 ms is effects that began just before the fence, not the polling | |

Three of the losers buy CPU with latency. The storm's p99 comes first, so they lost. Old and new, alternately:

| | CPU µs | ack p99 ms | certificate p99 ms |
|---|--:|--:|--:|
| f5d728a | 78.1, 77.4 | 10.4, 9.4 | 12.1, 11.5 |
| with the changes above | 69.5, 68.7 | 8.6, 8.0 | 10.1, 9.5 |

## 5,000 roots at once

The row also makes 30,000 rebinds in the same instant. Without them the last acknowledgement took 567 ms, the last certificate 912, and live p99 was 57 ms. With them
those were 961 to 1,200 and 1,390 to 1,990, and a service fell silent for 220 to 243 ms, of which the generator's own stall is about 120.
f5d728a had taken 779 and 1,310 in one run, which looked like a regression. Run alternately while the host was slow, it took 1,230, 1,160 and 1,240 ms to acknowledge,
against 1,140, 1,380 and 1,360 now; and 2,230, 1,870 and 2,200 to certify, against 1,530, 1,950 and 2,050. So **this row did not gain.** Making the rebinds queue behind the revokes
might meet the goal by letting more of them lose their race, and was not built. Sealing a certificate with fewer copies made it a tenth faster, with half
the garbage, and changed nothing here.

## The throttle

The throttle of a runaway root began at twice the usual latency, and so could not hold others to 1.5 times. It now begins at 1.5. That
exposed a fault which an untuned workload found: with a skew of 1.7, one root is always over a third of a partition. One stall halved its allowance, which
took seconds to grow back: a p99 of 310 ms, and failed effects. Now three congested windows must come in a row, and a partition is never held below a quarter more than it usually carries.

It also sampled every 16th operation. With 32 equal roots that take turns it saw only two, and refused them under congestion. The sample's place in each 16 now varies.
We looked because one run in twelve of the guard's benchmark, whose 16 roots take turns, had 50 failures in 113,084. Their errors were not kept, so that this was the cause is a guess.

A second throttle in the front, before the token is checked, gave a ratio about a tenth better. It charged a rebound carrier to the root of its birth,
and a live effect failed. It was dropped without being committed.

The throttle still misses its goal whenever the machine has little room: 2.4 to 12 times calm, before the change of sampling and after. A refusal costs the front a token check
and the generator a retry, on the same cores.

## Wrong guesses

- **That the tail was the shortage of CPU.** Part of it was four rare stalls, which more cores would not have hidden.
- **That handing frames to a writer goroutine was a large share of the switches.** Doing without it saved nothing.
- **That the store's deletions were harmless because nothing waits for them.** The log's syncs did, inside the kernel.
