# Where the time goes with admission at the edges

Since [the last table](where-the-time-goes-after-the-three-tiers.md), the edges have got [admission](admission.md), the nodes [pace their rounds by the machine](rounds-on-a-crowded-machine.md), and the drill times a revoke's steps.
**At 60,000 effects a second, a certificate takes half as long as in release 0.7.0, and a third as long at p99. An effect costs 15 to 19% less, which is still six times the floor.**
**This machine does not carry the full 150,000.** It then confirms 118,000 a second, fails 15% of the effects and nearly shuts out the HTTP callers. One run fell behind at 100,000 already, and peaks miss their goals too.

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

## Other loads, once each

These runs and those below are of a4314015, with the seed 97100. The cores are from 25 to 75 s, or from 12 to 32 s in the last column.
The first three columns are whole files. The last is **easier than its goal**, which is at 150,000: it is a 40 s copy of `real-fleet` at 80,000, with 3,000 Go clients in place of the thin callers, and storms of 2,000 and 20 roots at the file's pace.

| | `real-fleet` | `storm` | `real-fleet-proxied` | 3,000 Go clients |
|---|--:|--:|--:|--:|
| offered a second | 150,000 | 150,000 | 50,000 | 80,000 |
| confirmed a second | **118,194** | 150,257 | 49,971 | 80,025 |
| failed effects; violations | **14.8%; 1** | 0; 0 | 0; 0 | 0; 0 |
| CPU for an effect, µs: servers; generator | 145; 89 | 35; 11 | 333; 71 | 186; 114 |
| the generator's lateness, p99 | 1,160 | 2.4 | 3.6 | 13.9 |
| live p50; p99 of the worst 5 s | 1,430; failed | 8.5; 22.3 | 38.7; 396 | 37.3; 234 |
| certificate p50; p99 of the random roots | 39; 334 | 8.8; 15.5 | 14.7; 35.7 | 16.7; 39.2 |
| p99 of the worse storm; its goal | 394; 25 | 15.5; 10 | 60.7; 25 | 53.6; 40 |
| the slowest certificate | 569 | 27.9 | 106 | 53.6 |
| memory, GiB | 17.0 | 12.6 | 12.1 | 10.3 |
| cores: generator; edges | 10.5; 6.3 | 1.7; none | 3.6; 8.2 | 9.1; 6.3 |
| sinks; authority; upstreams | 7.2; 3.8; 0.7 | 4.3; 1.1; 0.2 | 5.4; 3.2; 3.4 | 5.5; 3.4; 1.3 |
| user; kernel; idle | 18.3; 10.2; 2.7 | 5.2; 2.0; 23.8 | 13.7; 9.3; 6.7 | 16.3; 8.8; 5.4 |
| disk; stolen | 0.2; 0.0 | 0.1; 0.0 | 0.2; 0.4 | 0.1; 0.0 |
| threads waiting for a core | 57 | 5 | 25 | 40 |

No leader changed, and every goal is missed. The generator was late in the first and last columns, so their waits prove nothing about speed.

**Past its capacity, the cluster goes on working, but not for every caller.** Before admission, five of six such runs never ended, and the sixth confirmed 72,000 a second. This one finished its audit, which found no broken promise.
Its violation is that the proxied service accepted only 7% of its effects, too little to prove anything. That service has two thirds of the failures, and JSON callers carried under 1% of the thin callers' sampled effects, where their share is a quarter.

Goodput was not steady. In each 5 s it was 98,000 to 171,000 for the first 65 s, and 70,000 to 107,000 for the last 25.
The host withheld about 200 core-seconds outside the window of the table, and we do not know whether that caused the fall.
The certificates' tail was at the sinks: at p99 a fence took 166 ms to commit, its leaf 100 and the round trip 77, while the authority's two commits took 22 and 19.

In the storm, with 24 cores idle, the typical certificate has three commits of 1.1, 2.0 and 1.2 ms, and two round trips of 0.9 and 0.7. So a quiet machine saves less than 2 ms of the 10.5.

### At 100,000 a second

One more run of the whole file, on a fresh machine with 1.6 cores stolen, **did not carry 100,000, and had not ended when it was stopped at 205 s.** It has no report, so its failures, violations and lateness are not known, and its log was not kept.
It confirmed about 100,000 a second until the revokes began, and 84,000 to 96,000 in each 5 s from then on. The generator took 8.8 cores, the edges 6.9, the sinks 5.7 and the authority 3.4, while 4.4 idled.
The run at 150,000 took 195 s in all, so this audit may only have been slow, but we cannot rule out that it was stuck.
So 118,000 is goodput in an overload, and no capacity. **The highest rate at which the whole file failed nothing here is 60,000,** and no rate between that and 100,000 was tried.

## Peaks

A generator cannot offer four times what 32 cores carry on the same cores. So the cluster got **eight cores**, and the generator 24, with `--generator-cores 24`.
A first run found the capacity of those eight. It had `peak-twice`'s fleet three times over, and raised the rate every 4 s. It failed 213,631 effects, had no violation and no stolen core, and its generator was 2.9 ms late.

| thousands offered a second | 24 | 30 | 36 | 42 | 48 | **54** | 60 | 66 | 72 | 78 | 84 | 90 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| confirmed | 24 | 30 | 36 | 42 | 48 | 53 | 57 | 61 | 67 | 69 | 56 | 35 |
| live p99 of the worst second | 49 | 52 | 84 | 175 | 225 | 336 | 976 | 4,130 | failed | failed | failed | failed |

The capacity is 54,000, by a rule that was set before the run: the highest step that confirms 97% of its offer, with no effect over a second.
The committed peaks are written for 15,000, so their roots, callers, revokes and rates were multiplied by 3.6. They ran for 40 s in place of 34, to show more of the recovery. The calm rate was 32,400, and the peak lasted from 5 to 25 s.

| | `peak-twice` | `peak-four-times` | goal |
|---|--:|--:|--:|
| offered in the peak | 108,000 | 216,000 | |
| confirmed from 6 to 24 s, mean; range of each 2 s, thousands | 38; 24 to 68 | 41; 22 to 63 | |
| that mean, as a share of capacity | **70%** | 76% | 90%; 70% |
| certificate p99 before, in and after the peak | 22, **58**, 65 | 13, **75**, 132 | twice the first |
| normal after | **11 s** | **over 15 s** | 3 s |
| failed effects; violations; changes of leader | 42%; 0; 0 | 64%; 0; 0 | |
| the generator's lateness, p99; stolen cores | 13; 0.5 | 77; 0.2 | |
| cores from 10 to 24 s: edges; sinks; authority; generator | 3.5; 2.6; 1.7; 12.7 | 3.5; 2.7; 1.7; 19.2 | |

**Neither peak collapsed or moved a leader, but only the deeper one met its goodput, and both missed the goals for certificates and recovery.**
[The runs on three cores](admission.md#against-the-goals) had confirmed more than their capacity, and that does not hold at this size.
Goodput is highest in a peak's first seconds, and then falls by nearly half. We guess that refusing the retries takes the edges' time: the machine sent 513,000 and 775,000 TCP segments a second, or 13 and 19 for each confirmed effect, against six in calm traffic.

## A mass reconnection

`reconnection` ran on all 32 shared cores at 70,000 effects a second, with its roots and revokes in proportion, 200 Go clients and its own 10,000 thin callers.
**None of its 1,121,855 effects failed,** it had no violation, and the callers were back in 2.7 s. Live p99 reached 1.5 s, and was normal after 3 s. Certificates took 14.7 ms at the median and 41 at p99.
The generator was 133 ms late at p99, and 1.1 cores were stolen.

## What stands in the way

1. **The machine is busy, and the kernel has over a third of it.** At full size 2.7 cores idled and 57 threads waited for one, while the disk held 0.2. The generator takes a third of the machine, so this machine cannot show what 32 cores of servers carry.
2. **The nodes' CPU still hardly follows the effects.** Sinks and authority take 9.3 cores at 60,000, and 10.9 at twice that. Eight cores carry 54,000 with the edges included, on which 32 cores spend 14. So the figure at 60,000 is mostly the price of short rounds.
3. **Overload is unfair to callers with one call under way,** and recovery waits for five attempts' worth of retries.

Only the first table has three runs. A killed host, a starved host, mass revokes and drawn fleets were not run here.
