# Where the main job's time goes, at 87737a38

`real-fleet` ran at full size, with TLS and an archive, on 12 servers of 8 cores in three zones. Twelve more machines each had a generator and an edge, and three had the upstreams.
**A certificate took 79 ms at the median, which is five times the limit, and 664 ms at p99.** The checker found no violation in any run on separate machines.

Each row is one run. The machines were virtual, their hosts withheld up to half of their cores, and their traffic went through tunnels on those cores. Some generators were late in every run.
So compare waits with the *bare round trip*, which a small echo measured meanwhile: 6.7 ms at the median and 43 at p99, or 2.4 and 12 when idle. A patch stamped each step of a revoke, and a script logged the kernel's counters.

## One revoke

Times are in ms, over 5,050 revokes. Each span was taken on one machine's clock.

| step | the limit | median | p90 | p99 | the last | mean in the slowest 1% |
|---|--:|--:|--:|--:|--:|--:|
| to the shard and back | 6.7 | 9.6 | 26 | 154 | 604 | 152 |
| the cut commits | 7.0 | 12.7 | 36 | 86 | 185 | 82 |
| to the sink and back | 0 | 4.3 | 19 | 74 | 235 | 51 |
| the fences commit | 0 | 14.5 | 40 | 140 | 647 | 180 |
| open permits settle | 0 | 12.4 | 63 | 218 | 776 | 265 |
| leaves are made | 1.3 | 1.3 | 5.6 | 27 | 179 | 18 |
| the evidence commits | 0 | 13.1 | 35 | 81 | 217 | 82 |
| the certificate is signed | 0.4 | 0.4 | 1.1 | 5.9 | 33 | 0.8 |
| **all** | **15.4** | **79** | **203** | **650** | **1,458** | **831** |

The limit has two round trips, the operator's and one commit's, with one sync and the signing. It assumes that the fences commit beside the cut, that both leaders share a machine, and that the evidence commits afterwards.
A root with a call under way also needs that call's end and its settlement, which adds up to two round trips. The drill's p99 of 664 is that of its worse storm.

| when they had finished, ms | half | 90% | the last |
|---|--:|--:|--:|
| a typical revoke's 12 partitions, from the fence's arrival: fenced | 14.2 | 14.5 | 14.5 |
| the same: leaves made | 16 | 22 | 31 |
| the same at p99: leaves made | 174 | 278 | 343 |
| the 12 machines, by the median of their revokes | 75 | 136 | 250 |
| the same by their p99 | 240 | 585 | 1,051 |

## What the servers did

| computing | in the kernel, mostly for the network | withheld by the host | waiting for the disk | idle |
|--:|--:|--:|--:|--:|
| 27% | 24% | 18% | 5% | 24% |

The product used 2.8 cores of each server, and its threads spent a further 3.9 waiting for a core. A sync took 0.28 ms at the median, and 6.4 at p99.
By difference, the typical revoke spent 34 ms on five round trips, 12 on open permits, 2 on the disk, 2 computing, and 29 in queues.

## Why

1. **The median is coordination.** Five round trips are in series, and each commit takes two round trips' time. With a light load and 40 ms between all parties, a certificate took 5.3 round trips.
2. **The tail is one slow machine.** Its host withheld 3.5 cores, it kept its leaderships, and 49 of the slowest 50 revokes went through it. In the three other runs that we checked, one of the two most starved machines also had most of the tail.
3. **A revoke's last partition waits for a permit** that raced the fence.
4. **Batches have vanished.** Every edge sends to every leader, so a sink got 7,400 messages a second for about 12,400 calls.

## Other sizes

| servers; edges | effects a second | failed | certificate p50; p99 | bare round trip | CPU of nodes; edges, µs an effect |
|---|--:|--:|--:|--:|--:|
| 3; 3 | 37,500 | 0.07% | 62; 226 | 3.9; 26 | 236; 142 |
| 6; 6 | 75,000 | 0.04% | 64; 287 | 5.5; 22 | 219; 163 |
| 12; 12 | 150,000 | 0.11% | 79; 664 | 6.7; 43 | 225; 183 |
| 18; 12, with a zone cut off for 20 s | 150,000 | 0.84% | 84; 343 | 6.3; 33 | 280; 166 |
| 24 with an edge each, and callers across the tunnels | 150,000 | 17% | 357; 10,200 | not taken | 357; 240 |
| **the prototypes of the three tiers:** 6; 12 | 150,000 | 0.73% | 85; 731 | 9.6; 47 | 124; 110 |

The lost zone delayed certificates by at most a second. Nine tenths of the failures in that run, and in the prototypes' run, were at one generator's machine.

## One machine

The floor of an effect's CPU is about **38 µs:** 21 at the edges, 12 at the sinks and 5 at the authority. A lone certificate's is 2.3 ms. The entries on [the edge](edge-loops.md), [the sinks](young-permits.md) and [the authority](packed-spawns.md) count them.

| with the generator on the same cores | 87737a38 | the three prototypes |
|---|---|---|
| `real-fleet` at full size on 32 quiet cores, three runs each | none ended within 250 s | two did not end. One collapsed, and its audit found 506 ended roots with no final certificate |
| `real-fleet` at a rate that fits, one run | 60,000 a second on 32 cores: 258 µs, certificate 23 and 190 ms | 70,000 on 20 cores: 135 µs, certificate 11 and 39 ms |
| `storm`, three runs | 44 to 47 µs, p99 22 to 25 ms | not run |

The first version, 8b56d60, took 125 to 128 µs and 102 to 255 ms in the storm, alternately with those runs.

## What stopped the prototypes

Each variant ran once, on 16 to 32 cores. Thirty-two cores carried 120,000 effects a second for 90 s, and 135,000 with brief queues. At 150,000 they collapsed after 30 s.

**The generator's 2,500 JSON callers saturated first.** They must make 47,000 calls a second, so they fall behind once a call averages 53 ms. After a second's wait, calls leave with no time and break their connections.
Handshakes then doubled the generator's seven cores. Before the collapse no thread passed 55%, and seven cores idled, yet about 24 threads waited for one.

As a diagnosis, we started each call's timeout when it was sent. The whole file then ran at 149,260 a second and 102 µs, with p99s of 140 ms for certificates and 2.7 s for effects.
That change makes the workload easier, so it is not in the drill. The product must keep its calls short, and survive those timeouts.

## What we chose from this

The machines were busy, so each effect must cost less first: [the edge](edge-loops.md), [the sinks](young-permits.md), [the authority](packed-spawns.md) and the log.
Admission comes next, since a cheaper effect only moves the cliff. The round trips of a revoke come last, because queues hide their gain until then.
