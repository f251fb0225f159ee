# The real fleet at full size, on one machine

**The whole `real-fleet` now runs to its end at 150,000 effects a second, with no broken promise. But after 25 to 60 s the proxied callers fall behind for good, and 1.5 to 6.4% of all effects fail.** At 120,000 none fails.

The machine has 32 virtual cores of AMD's family 26, and ran nothing else. It is faster than that of [the runs beside release 0.7.0](where-the-time-goes-with-admission.md), so do not compare the two.
The build was 97155d85, and its host withheld at most 0.2 cores. The generator shared the cores, and was over 5 ms late in every run, so the waits are upper bounds. Times are in ms, and the cores are from 25 to 75 s.

| seeds 98101 to 98103, and 98105 to 98107 | floor | 150,000 a second | 120,000 a second |
|---|--:|--:|--:|
| thousands confirmed a second | | 146, 139, 138 | 120, 120, 120 |
| effects that failed | | 1.5%, 6.3%, 6.4% | none |
| violations; changes of leader | | none | none |
| **certificate, median** | 2.3 | 27, 32, 35 | 21, 18, 19 |
| its p99 among the 5,000 random roots | | 144, 186, 216 | 65, 66, 72 |
| **its p99 in the worse storm** | | 260, 245, 413 | 152, 74, 141 |
| live effects, median | | 98, 167, 187 | 52, 41, 42 |
| **CPU for an effect, µs** | 38 | 126, 128, 131 | 148, 143, 148 |
| cores of the edges | | 8.0, 7.5, 7.9 | 7.6, 7.3, 7.5 |
| of the sinks | | 7.4, 6.8, 6.9 | 7.0, 6.8, 7.1 |
| of the authority | | 3.1, 3.2, 3.2 | 3.3, 3.2, 3.4 |
| of the generator | | 7.5, 9.6, 9.8 | 6.7, 6.5, 6.7 |
| idle | | 4.5, 3.6, 2.9 | 6.0, 7.1, 5.8 |
| new connections a second | | 426, 1,617, 1,800 | about 180 |
| the generator's lateness, p99 | | 145, 262, 248 | 7.0, 5.3, 6.0 |

A 30 s copy at 150,000 failed no effect in two runs, at 121 and 122 µs. So the short copy flatters.
Before this work, on d8cc11fb, that copy at 120,000 was carried in two runs, one of them with each tier on cores of its own, and collapsed in a third that lost 1.8 cores to the host. The unpinned run took 137 µs, so **an effect has not become cheaper at that rate.** The whole file was not run on that build here.

## One revoke, in the best run at full size

| step, ms | median | p90 | p99 | the last | mean in the slowest 1% |
|---|--:|--:|--:|--:|--:|
| the operator is late | 0.7 | 2.2 | 5.4 | 10 | 1.0 |
| to the shard and back | 1.9 | 5.5 | 11 | 75 | 5.3 |
| the cut commits | 3.7 | 8.2 | 16 | 54 | 5.7 |
| to the sink and back | 2.4 | 7.5 | 25 | 137 | 24 |
| the fence commits | 7.0 | 21 | 70 | 184 | 83 |
| open permits settle | 0.0 | 7.2 | 40 | 256 | 29 |
| the leaf is made | 1.7 | 8.2 | 43 | 209 | 50 |
| the evidence commits | 3.4 | 7.2 | 13 | 35 | 5.7 |
| the certificate is signed | 0.3 | 0.5 | 2.5 | 15 | 0.4 |
| **all** | **27** | **57** | **150** | **439** | **204** |

A typical revoke's partitions had their leaves after 8.6 ms for half, 9.4 for 90% and 10.8 for the last. At p99 that was 93, 107 and 117. The three sinks were alike, with medians of 26 to 27 ms.
The machine computed for 53% of its time, was in the kernel for 32%, waited for the disk for 1%, and idled for 14%. Meanwhile 44 threads waited for a core.
Nine tenths of the slowest revokes' time was at the sinks or on the way there. We have not found which of a sink's pauses that is.

## What stands in the way

1. **The proxied callers' loop sustains itself.** Once their calls are slow for a few seconds, their pool has a queue. Calls then leave with no time left, and hang up. The new handshakes and the retries take two more cores of the generator, and the edges start handshakes slowly while they are behind.
   The three commonest causes of failure, with 99% of the failures, were all most frequent at the proxied service. [Admission](admission.md) keeps the other callers going, and does not free these.
2. **What one tier saves, the others spend on smaller batches.** The nodes take about ten cores at 120,000 and at 150,000 alike.
3. **Threads wait while cores idle,** as [before](threads-wait-while-cores-idle.md). Giving each tier cores of its own did not help at 120,000: the median effect took 69 ms against 74, and the certificate's p99 152 against 45.
4. **Nearly half of the edges' and the generator's time is the kernel's,** for one write and one read of each call at each end.

## What did not help

The generator collects its heap about every 10 s, and its lateness has peaks at such intervals. We guessed that these collections tip the cluster over. Each row is one run at full size.

| change to the generator | result |
|---|---|
| It collects on 12 threads in place of 32 | Each collection took 0.8 to 4.7 s, and the callers fell behind after 25 s. The host withheld 2.0 cores |
| [It collects only after growing by a quarter of the machine's memory](../experiments/generator-collections/rare.patch) | The callers were behind from the start, and the rate fell to 60,000 at worst. The host withheld 1.3 cores, perhaps to back the fresh memory |
| Its readers and senders sleep for 500 µs in place of 200 (the 30 s copy) | 48.2 µs against 49.2, which is noise |

So the guess is neither shown nor ruled out, and none of the three is kept.
