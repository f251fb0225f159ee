# Where the time goes after the three tiers were rebuilt

[The last table](where-the-time-went-at-version-7.md) led to a new edge, new sinks, a new authority and one disk wait for each commit. These runs measure them together.
**An effect of `real-fleet` costs about a tenth less than in release 0.7.0, which is far less than the prototypes promised. The machine carries 90,000 effects a second, and still collapses at the full 150,000.**

All runs were on a 32-core virtual machine that ran nothing else, with the generator on the same cores. Its host had other tenants, and *stolen* cores are those that the host withheld.
[`experiments/tiers/run.py`](../experiments/tiers/run.py) ran each drill and read `/proc`. Each commit ran its own drill.

## `real-fleet` at 60,000 effects a second

The whole file ran, alternately on 87737a38 (*old*) and eefde87e (*new*), with the seeds 96000 to 96002. The cores are averages from 25 to 75 s of the timed traffic.
A tier's CPU for an effect is its cores over the rate. The total is the drill's own figure, for all 90 s. Times are in ms.

| | floor | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|--:|--:|--:|--:|--:|--:|--:|
| effects a second | | 59,999 | 60,023 | 60,095 | 60,129 | 60,096 | 60,104 |
| failed effects; violations | | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| **CPU for an effect, µs** | **38** | 267 | 226 | 271 | 249 | 281 | 248 |
| at the edges | 21 | 99 | 88 | 98 | 84 | 96 | 83 |
| at the sinks | 12 | 118 | 88 | 118 | 104 | 124 | 103 |
| at the authority | 5 | 56 | 52 | 59 | 64 | 64 | 65 |
| the generator's CPU, µs | | 92 | 86 | 92 | 88 | 91 | 85 |
| the generator's lateness, p99 | | 26.3 | 20.2 | 14.1 | 3.0 | 6.4 | 2.2 |
| live effects, p50 | | 89 | 94 | 49 | 27 | 29 | 21 |
| live effects, p99 | | 431 | 826 | 237 | 112 | 140 | 58 |
| **certificate, p50** | **2.3** | 46.7 | 39.6 | 32.6 | 14.4 | 20.8 | 12.1 |
| p99 of the 5,000 random roots | | 137 | 121 | 87.6 | 31.9 | 51.2 | 24.6 |
| **p99 of the worse storm** | | 166 | 139 | 87.6 | 57.7 | 78.6 | 37.4 |
| the slowest | | 207 | 211 | 181 | 66.7 | 87.6 | 37.4 |
| memory, GiB | | 10.3 | 11.3 | 10.3 | 11.0 | 10.0 | 12.2 |
| cores in user code | | 14.8 | 11.8 | 15.4 | 14.1 | 16.4 | 14.1 |
| in the kernel | | 8.0 | 7.7 | 7.8 | 8.6 | 8.4 | 9.0 |
| idle | | 5.0 | 6.7 | 5.2 | 7.6 | 5.1 | 7.7 |
| waiting for the disk | | 1.5 | 0.7 | 1.5 | 0.2 | 1.2 | 0.2 |
| stolen | | 2.8 | 6.8 | 1.7 | 0.3 | 0.0 | 0.0 |
| threads waiting for a core | | 39 | 33 | 34 | 18 | 27 | 15 |

Only the third pair had a quiet host on both sides. There the certificate's median fell by two fifths and its p99 by half, and the CPU by 12%. It is one pair, and the old generator was late in it.
Every new run took less CPU than every old run, but the waits' ranges overlap, because the waits follow the stolen cores.
The authority is no cheaper, and the servers take more memory. The quiet new run is at 6.5 times the floor of CPU, and 5 times that of a certificate.

## The storm

The whole file ran once on each side, with the seed 96003, for lack of time for three. The new side, here and below, is 8e5fcb13. The old run had not finished its audit when it was stopped at 170 s, so it has no report.

| | old | new |
|---|--:|--:|
| effects a second; failed; violations | about 151,000; not known | 150,266; 0; 0 |
| CPU for an effect from 25 to 75 s, µs: sinks; authority; generator | 47; 11; 16 | 32; 8.5; 14 |
| the drill's figure for all 90 s, µs | not known | 37.7 |
| live p50; p99; the generator's lateness | not known | 8.4; 19.6; 2.3 |
| certificate p50; p99; the slowest | not known | 9.6; 16.9; 57.4 |
| cores: user; kernel; idle; disk; stolen | 7.3; 3.1; 18.4; 1.2; 0.1 | 5.3; 2.3; 22.3; 0.2; 0.0 |

## The highest rate

This search used a **shortened copy** of `real-fleet`, with 40 s of traffic and storms of 2,000 and 20 roots at the file's pace. The seed was 96100, and the cores are from 12 to 32 s.

| effects a second | 90,000 | 90,000, profiled | 97,000 | 105,000 |
|---|--:|--:|--:|--:|
| failed | 0 | 0 | at least 17% | at least 8% |
| violations | 0 | 0 | lost | lost |
| CPU for an effect, µs: servers; generator | 179; 75 | 182; 75 | lost | lost |
| live p50; p99 | 81; 507 | 57; 292 | lost | lost |
| certificate p50; p99; the slowest | 19.5; 46.9; 59.4 | 18.6; 46.7; 69.2 | lost | lost |
| the generator's lateness, p99 | 7.0 | 6.3 | up to 128 | up to 284 |
| calls that waited for a free caller | 49,347 | 6,405 | 3,371,509 | 2,772,436 |
| cores: user; kernel; idle; disk; stolen | 15.9; 9.1; 5.4; 0.2; 0.3 | 16.0; 9.6; 5.1; 0.2; 0.0 | lost | lost |

A fault in the script's printing pushed the *lost* figures out of the output that was kept. In both failed runs, the most effects failed because no caller had a free connection in time, and the next most with `OVERLOADED`.
The generator was over 5 ms late at 90,000, so those runs show that the rate is carried, and their waits prove nothing about speed.

| cores used; threads waiting for a core | 60,000 (new 3) | 90,000 |
|---|--:|--:|
| the generator | 5.2; 2.9 | 6.8; 8.2 |
| three edges | 5.0; 1.9 | 6.5; 5.6 |
| three sinks | 6.2; 2.7 | 6.0; 6.1 |
| three authority nodes | 3.9; 3.2 | 3.6; 5.0 |
| ten upstreams | 2.5; 4.1 | 2.3; 5.4 |
| idle | 7.7 | 5.4 |

| profile at 90,000 | system calls | the largest parts, with what they call |
|---|--:|---|
| the generator | 42% | TLS writes 33%, TLS reads 20% |
| an edge | 40% | TLS writes 30%, the forwarder's flush 23%, the proxy's handler 18%, answers from the nodes 10% |
| a sink | 17% | the runners 39%, of which applying is 15; starting batches 10%; allocation 8% |
| an authority node | 14% | the runners 42%, tokens' MACs 13%, allocation 8% |

No other function took more than 4% by itself.

### Inside a collapse

Two more runs of the shortened copy offered 105,000 a second, and were stopped before their audits. The second set `GOMAXPROCS=32`, which lifts the limits on the nodes' and edges' threads. The figures are from 18 to 26 s.

| | 90,000, for comparison | 105,000, profiled | 105,000, with 32 threads each |
|---|--:|--:|--:|
| thousands confirmed a second, in each 5 s after the first | 88 to 91 | 55 to 86 | 32 to 76 |
| new connections a second | 82 | 1,250 | 3,817 |
| cores: generator; edges; sinks; authority | 6.8; 6.5; 6.0; 3.6 | 13.1; 4.2; 5.3; 3.3 | 7.8; 7.8; 5.0; 3.1 |
| threads waiting for a core | 30 | 43 | 123 |
| cores idle; stolen | 5.4; 0.3 | 3.5; 0.4 | 4.9; 2.0 |

In the profiled collapse, 37% of the generator ran from its timers, which is where retries start, and only 8% was handshakes. Handshakes were 14% of an edge.
So retries, more than handshakes, seem to double the generator's cores. More threads did not prevent the collapse, although that run had more cores stolen.

## What stands in the way

1. **Calls slow down because threads wait for cores.** At 90,000, 30 threads waited for a core on average, while 26 ran and five cores idled. That wait doubled from 60,000, and the median effect took three to four times as long.
   No thread was busy for over 45% of the time, the busiest leader for 44%, and the disk held 0.2 cores. [An earlier entry](threads-wait-while-cores-idle.md) studies such waits.
2. **The callers that have one call under way run out first.** Calls that find no free connection rise from thousands to millions between 90,000 and 97,000, and the effects then time out and are retried. The report does not say whether these are JSON or proxied callers.
3. **The edges are not capped near 1.3 cores.** Each has four threads and up to three loops, and used 2.2 cores at 90,000. They fall to 1.4 each only in a collapse, when the generator takes 13 cores or more.
4. **The nodes' CPU does not follow the effects.** Sinks and authority took 10.1 cores at 60,000 and 9.6 at 90,000, although the shorter run had less to archive. The storm carries 150,000 on 6.1.
   We guess that they pay for each message, round and wake-up, and that batches grow only once the machine is crowded. The machine sent 512,000 TCP segments a second, which is 5.7 for each effect.

If that guess is right, fewer and larger messages between edges and nodes would free more cores than cheaper work for each effect. It has not been tried.

## At full size

Six runs at 150,000 a second, three each of 485f962a and 453c4adc, **all collapsed within their first seconds.** Five did not end within 190 s. Three of the six had up to 7 cores stolen, or waited for the host.
The one that ended confirmed 72,022 effects a second, failed 38% of its effects, and had no violation. Its certificates took 25.4 ms at the median and 62.4 at p99.
An effect cost 170 µs at the servers and 209 at the generator. From 25 to 45 s the generator took 12.6 to 16.0 cores, each edge 0.9 to 1.4, each sink 1.2 to 1.6, and each authority node 0.7 to 1.4. Two to five cores idled.

## Against the prototypes, on the same machine

The prototypes had taken 135 µs an effect on 20 cores of another machine, so the gap could have been the machine's. All three tiers' prototypes, applied to 87737a38, therefore ran alternately with 625074a8.
The workload was a 40 s copy of `real-fleet` at 60,000 a second, with the same rate of revokes. No run failed an effect, had a violation or a late generator, or lost over 0.2 cores to the host.

| three runs each | the prototypes | the product |
|---|--:|--:|
| CPU for an effect, µs | 206, 190, 180 | 251, 247, 242 |
| the edges' cores | 3.4, 3.3, 3.2 | 5.0, 5.1, 4.9 |
| of those, in the kernel | 2.3, 2.2, 2.1 | 2.1, 2.2, 2.1 |
| the sinks' cores | 6.4, 5.9, 5.6 | 6.2, 6.0, 5.9 |
| the authority's cores | 2.8, 2.7, 2.5 | 3.9, 3.9, 3.8 |
| certificate, p50, ms | 11.2, 10.2, 9.5 | 12.8, 12.0, 11.4 |
| certificate, p99, ms | 26.5, 22.1, 19.1 | 39.1, 36.2, 24.0 |

**About half of the gap is the machine and the rate, and half is ours.** The sinks are level with their prototype. The edges spend two and a half times as much in their own code, where the prototype had its own TLS records and no admission.
The authority takes 1.2 cores more, and the prototype has [one leader for all shards](one-leader-for-all-shards.md). That these two causes explain the gaps is a guess from the tiers' own entries.
Both builds send 360,000 TCP segments and switch threads 240,000 times a second, which is six and four for each effect. Even the prototypes are at five times the floor here, so closing that gap is not enough.

## Not measured

The steps of a revoke were not stamped again, and nothing ran on separate machines. The drill's report has no p90. These runs do not separate each tier's gain from the others'.
