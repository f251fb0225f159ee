# The figures of versions 4 to 7

These tables were on [the performance page](../docs/performance.md) of release 0.7.0. They have not been measured again since.
All are of one virtual machine with 32 cores, which also ran the generator. Times are in milliseconds unless they say otherwise.

## The storm and the real fleet

Each commit ran its own drill, with TLS everywhere. Each p99 of the revoke is that of the worse of a workload's two storms.
No run in the next two tables failed an effect or broke a promise.

The storm is of commit e586e00d, with the seeds 93500 to 93502. It ran alternately with the earlier commit 1779f0d4, whose first run had a crowded host.

| the storm | e586e00d | 1779f0d4 | goal |
|---|--:|--:|--:|
| acknowledgement, p99 | 18, 17, 16 | 29, 18, 17 | |
| certificate, p99 | 21, 19, 19 | 35, 21, 21 | 10 |
| live effects, p99 | 25, 25, 19 | 80, 23, 23 | 12 |
| CPU for an effect, µs | 49, 44, 44 | 58, 45, 43 | 30 |

`real-fleet` is of commit 84219efd, with the seeds 95400 to 95402. It ran alternately with the earlier commit cb595250. Its goals are for 150,000 effects a second, which the machine does not carry.

| `real-fleet` at 50,000 effects a second | 84219efd | cb595250 | goal |
|---|--:|--:|--:|
| acknowledgement, p99 | 71, 30, 29 | 200, 40, 43 | |
| certificate, p99 | 78, 33, 35 | 205, 45, 49 | 25 |
| the same, of the 5,000 random roots alone | 62, 31, 29 | 105, 45, 35 | 25 |
| live effects, p99 | 200, 61, 67 | 329, 133, 70 | 40 |
| CPU for an effect, µs | 322, 331, 330 | 333, 333, 334 | 110 |
| the generator's lateness, p99 | 6.6, 3.2, 3.1 | 12.8, 5.4, 3.3 | 5 |
| the machine's waits for its host, core-seconds | 132, 2, 1 | 141, 33, 7 | |

A run that is over 5 ms late proves nothing about speed. The other storm has only the 50 busiest roots, so its p99 is one revoke.
The earlier commit had the more crowded host in each pair, so these runs do not prove that the waits have fallen.

The journal has [runs without edges and of other fleets](the-real-fleet-through-edges.md), [the time of each step of a revoke](the-steps-of-a-revoke.md), and [the real fleet under faults and overload](the-real-fleet-under-faults.md).

## Stopping a whole fleet

These are of commit 552f3760, with the seeds 95200 to 95202. No effect failed. The host crowded the third runs, and the generator was late in those and in every run of `whole-fleet`.

| | measured | goal |
|---|--:|--:|
| `whole-fleet`, 36,000 roots at once: all acknowledged, s | 1.6, 1.7, 5.2 | 0.5 |
| all certified, s | 4.3, 4.3, 6.4 | 2 |
| `real-fleet-suspensions` at 50,000 effects a second: the slowest of eight suspensions of one or two services, ms | 22, 22, 43 | 50 |
| the slowest of four suspensions of all services, with their open permits, ms | 34, 52, 36 | 50, besides permits |
| `rootfence top` meanwhile, the whole command: the median of ten; the slowest, ms | 83; 117, 88; 116, 94; 114 | 100, among a million roots |

[The journal](the-cost-of-a-mass-revoke.md) compares `whole-fleet` with an earlier commit. The goals of the last three rows are for a larger load or fleet than these runs had.

## Closed loops

These runs keep 6,000 effects in flight, with `--in-flight 6000`. Each is a cut of 15 s with 10,000 roots and no revoke. Commit 43f99e6d ran alternately with release 0.5.0, with the seeds 95000 to 95002.
No effect failed. The release's first run had a crowded host.

| | now | release 0.5.0 | ratio of the medians | goal |
|---|--:|--:|--:|--:|
| `one-shot`: CPU for an effect, µs | 63, 66, 61 | 92, 74, 70 | 0.85 | 0.6 |
| thousands of effects a second | 201, 171, 205 | 157, 224, 238 | 0.90 | |
| `all-external`: CPU for an effect, µs | 39, 37, 36 | 51, 47, 45 | 0.78 | 0.6 |
| thousands of effects a second | 265, 269, 281 | 296, 326, 336 | 0.83 | |

An effect costs less CPU than it did, but **this loop carries fewer of them.** In `all-external`, a log that the services share is busy for three quarters of the time, where the release's busiest group was for two fifths.

## Other workloads

The rest of this page is of commit 197ae4b, under an earlier drill. Its clients used no TLS, and its operator shared their process.
Each figure is one run. [`bench/results`](../bench/results/README.md) has every run.

| | measured | floor | goal |
|---|--:|--:|--:|
| A 30 s cut with `--isolate`: CPU, µs | 63 | 15 | 32 |
| Cuts with few carriers. One atomic service, 300,000 a second: certificate; live p99 | 21; 81 | | 20 |
| one external service, the same | 39; 96 | | 20 |
| 2,000 clients: certificate p99 | 1,170 | | 15 |
| five roots flood: others' p99 against calm | 1.3 times | | 1.5, met |
| an overload of spawns: acknowledgement; refusal p99 | 844; 792 | | 50; 100 |
| `sink-paused`; `sink-cut-off`: slowest certificate | 642; 650 | | 1,500, met |

None of these runs failed an effect or broke a promise.
The floor of the storm's CPU is 5 to 7 µs for an effect, and that of its acknowledgement 3.1 ms. [The prototype](roofline.md), which leaves out much of the product, takes 7.4 µs, and certifies in 9.8 ms at p99.

## Drawn fleets

These five seeds had never been run. The goal is no failed effect, a certificate's net p99 of 30, and a live p99 of 40. **None met it.**

| seed | clients | one-shot share | external services | roots revoked at once | failed effects | certificate, net p99 | live, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 79001, the median | 35 | 46% | 8 of 17 | 8,323 | 8,560 | 9,340 | 34,700 |
| 79002 | 21 | 67% | 7 of 9 | | 346 | 557 | 2,150 |
| 79003 | 1,088 | 14% | 6 of 7 | 7,034 | 747,800 (5.6%) | 9,830 | unbounded |
| 79004, the worst | 930 | 24% | 7 of 10 | | not finished in 200 s | | |
| 79005 | 2 | 0 | 3 of 16 | 7,016 | 0 | 2,530 | 394 |

**The checker reported a violation in 79003:** 11 effects of rebound carriers ended with neither a receipt nor `REVOKED`. [The drill had fallen behind with their retries](bugs/tests/drill-blames-late-retries.md). It reported no other, and 79004 was never checked.
In 79001, leaders changed 127 times with no fault. The generator shares the cores, and its lateness counts in the waits: 20 s at p99 in 79001, and 33 s in 79003.

## Where the rest of the CPU goes

Profiles of earlier commits are flat. Wake-ups, Go's scheduler and system calls take 38%. The rest is spread over checking requests, deciding, applying on three replicas, and checkpoints.
A client that sends one effect in each message costs far more: gRPC takes about 100 µs to receive and answer it.
The journal has [the profiles](one-round-for-each-node.md) and [the draws' causes](drawn-fleets-on-shared-sinks.md).
