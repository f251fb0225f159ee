# Where the time goes with admission at the edges

Since [the last table](where-the-time-goes-after-the-three-tiers.md), the edges have got [admission](admission.md), the nodes [pace their rounds by the machine](rounds-on-a-crowded-machine.md), and the drill times a revoke's steps.
**At 60,000 effects a second, a certificate takes half as long as in release 0.7.0, and a third as long at p99. An effect costs 15 to 19% less, which is still six times the floor.**

All runs were on a virtual machine with 32 AMD EPYC cores that ran nothing else, with the generator on the same cores. Its host had other tenants, and *stolen* cores are those that the host withheld.
[`experiments/tiers/run.py`](../experiments/tiers/run.py) ran each drill and read `/proc`. Times are in ms. The floors are those that [an earlier entry](where-the-time-went-at-version-7.md) counted.

## `real-fleet` at 60,000 effects a second

The whole file ran with `--rate 60000`, alternately on 87737a38 (*old*) and beedd171 (*new*), with the seeds 97000 to 97002. Each commit ran its own drill, and the new generator is cheaper, which leaves the new servers 0.7 cores more.
The cores are averages from 25 to 75 s of the timed traffic, and a tier's CPU for an effect is its cores over the rate. The total is the drill's own figure, for all 90 s.

| | floor | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|--:|--:|--:|--:|--:|--:|--:|
| effects a second | | 41,138 | 60,108 | 60,100 | 60,119 | 60,097 | 60,116 |
| failed effects; violations | | 28%; 1 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| **CPU for an effect, µs** | **38** | 293 | 227 | 279 | 228 | 283 | 239 |
| at the edges | 21 | | 81 | 96 | 81 | 98 | 88 |
| at the sinks | 12 | | 98 | 122 | 95 | 124 | 100 |
| at the authority | 5 | | 56 | 64 | 57 | 65 | 60 |
| the generator's CPU, µs | | 222 | 76 | 90 | 76 | 92 | 78 |
| the generator's lateness, p99 | | 16,700 | 2.2 | 5.8 | 1.9 | 5.7 | 1.9 |
| live effects, p50 | | 13,400 | 18.0 | 28.1 | 17.3 | 29.0 | 18.1 |
| p99 of the whole run | | failed | 37.6 | 87.1 | 35.6 | 85.4 | 36.9 |
| p99 of the worst 5 s | | failed | 45.0 | 113 | 47.0 | 106 | 43.5 |
| **certificate, p50** | **2.3** | 47.1 | 10.5 | 20.5 | 10.3 | 21.8 | 11.0 |
| p99 of the 5,000 random roots | | 360 | 23.2 | 49.5 | 21.8 | 49.7 | 23.6 |
| **p99 of the worse storm** | | 360 | 23.3 | 77.7 | 21.8 | 70.4 | 23.6 |
| the slowest | | 544 | 42.3 | 127 | 62.8 | 85.3 | 46.5 |
| memory, GiB | | 10.0 | 12.2 | 10.2 | 11.9 | 9.8 | 11.7 |
| disk for an effect, bytes | | 464 | 478 | 439 | 499 | 443 | 484 |
| cores in user code | | 14.8 | 11.0 | 15.0 | 10.5 | 15.4 | 10.9 |
| in the kernel | | 8.2 | 8.9 | 8.5 | 8.6 | 8.6 | 8.6 |
| idle | | 4.2 | 10.1 | 5.2 | 10.1 | 4.9 | 8.9 |
| waiting for the disk | | 0.9 | 0.2 | 1.2 | 0.2 | 1.2 | 0.2 |
| stolen | | 3.6 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 |
| threads waiting for a core | | 48 | 13 | 26 | 12 | 27 | 13 |

The first old run collapsed while the host withheld cores, so the comparison rests on the other two. Its violation is no broken promise: the proxied service accepted 9% of its effects, which the drill calls too little to prove anything.
No new run met such a host, so these runs do not show that the new build would have survived it. The old generator was just over its 5 ms of lateness.

**The whole gain in CPU is in user code.** The kernel takes 8.6 cores on both sides, for about 370,000 TCP segments and 200,000 to 235,000 switches of threads a second. The new servers take a fifth more memory, and write a tenth more.
Even at this rate, the new build misses two of the file's limits, which are 110 µs and a live p99 of 40 ms.

### A revoke's steps

Each cell has the three new runs, with 5,050 revokes in each.

| step | half | 90% | 99% | the last | mean in the slowest 1% |
|---|--:|--:|--:|--:|--:|
| the operator is late | 0.6, 0.6, 0.6 | 1.1, 1.1, 1.1 | 2.3, 2.0, 2.1 | 7, 5, 5 | 1.2, 1.0, 1.0 |
| to the shard and back | 1.1, 1.1, 1.1 | 1.9, 1.8, 2.0 | 4.2, 3.6, 4.0 | 12, 11, 10 | 2.4, 1.8, 1.9 |
| the cut commits | 1.6, 1.7, 1.8 | 2.7, 2.6, 2.8 | 5.1, 5.0, 5.5 | 9, 44, 13 | 3.4, 8.8, 4.4 |
| to the sink and back | 0.9, 0.9, 0.9 | 1.8, 1.7, 1.8 | 4.3, 3.5, 3.9 | 19, 23, 27 | 3.1, 2.6, 3.2 |
| the fence commits | 2.0, 1.9, 2.1 | 3.1, 3.1, 3.4 | 6.2, 5.5, 6.0 | 16, 13, 28 | 4.8, 5.2, 6.6 |
| open permits settle | 0, 0, 0 | 3.8, 3.7, 4.0 | 8.0, 6.8, 7.5 | 25, 14, 13 | 7.6, 4.7, 5.5 |
| the leaf is made | 0.7, 0.7, 0.7 | 1.3, 1.3, 1.3 | 2.3, 2.1, 2.4 | 10, 8, 22 | 0.9, 1.0, 1.4 |
| shared carriers are released | 0, 0, 0 | 0.1, 0.1, 0.1 | 1.6, 1.2, 1.4 | 13, 4, 6 | 0.4, 0.1, 0.1 |
| the evidence commits | 1.6, 1.6, 1.7 | 2.6, 2.5, 2.7 | 4.7, 4.4, 4.9 | 20, 20, 12 | 3.3, 3.7, 3.4 |
| the certificate is signed | 0.3, 0.3, 0.4 | 0.5, 0.5, 0.5 | 1.2, 1.1, 1.3 | 4, 4, 5 | 0.4, 0.4, 0.5 |
| **all** | 10.5, 10.2, 11.0 | 14.7, 14.3, 15.5 | 23.2, 21.7, 23.5 | 42, 63, 46 | 27, 29, 28 |

| of a revoke's partitions | half have finished | 90% | the last |
|---|--:|--:|--:|
| fenced, in the typical revoke | 2.0, 1.9, 2.1 | 2.0, 2.0, 2.2 | 2.1, 2.0, 2.2 |
| leaves, in the typical revoke | 2.8, 2.8, 3.0 | 3.0, 3.0, 3.2 | 3.5, 3.5, 3.8 |
| leaves, at p99 | 7.5, 6.7, 7.3 | 9.0, 8.5, 9.3 | 12.0, 11.1, 11.4 |

Three commits in a row are half of the typical certificate, and the two round trips a fifth. The partitions finish within a millisecond of each other, so the typical revoke has no straggler.
In the slowest 1%, the commits and round trips take two to three times as long, and open permits add 5 to 8 ms. No single step makes that tail.

An effect takes the same time over frames, JSON and the Go client: 17 to 18 ms at the median, 25 to 27 at p90 and 35 to 37 at p99. A proxied one takes 3 to 6 ms more.
