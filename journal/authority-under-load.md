# The authority under load

**Problem.** Drawn fleets and mass revokes failed at the authority: spawns timed out, leaders changed, and 36,000 roots took 9 to 12 s.

**Method.** Unless a row says otherwise, each figure is one run on a virtual machine of 8 cores, with the generator and all nodes on it.
An HMAC takes 0.4 µs there, against 0.17 on the machine of [the roofline](roofline.md), and fresh memory costs 13 µs a page.
So the workloads were cut to a quarter, and the cores were still full in all but the storm. **Nothing here was measured on 32 quiet cores.**

| name | a quarter of |
|---|---|
| the draw | 62005: 40 roots of 2,000 carriers replaced each second, which is 76,000 spawns |
| the overload | `overload-spawns`: 250,000 spawns a second, or 1.7 times what the machine carries |
| the fleet | `whole-fleet`: 9,000 roots at once, with 54,000 rebinds and as many racing effects |

These ran in turn on one machine, each release in its default layout. So the second column also has the sinks' changes.

| | 6d30ab2 | after |
|---|--:|--:|
| the fleet: the last acknowledgement; the last certificate | 14.1 s; 15.4 s | 4.0 s; 7.1 s |
| the fleet: failed effects; changes of leader | 3.2%; 9 | none; 4 |
| the draw: failed effects; certificate p99 | 0.27%; 1,520 ms | none; 372 ms |
| the overload: confirmed a second; acknowledgement p99; refusal p99 | 56,000; 1,130 ms; 3,410 ms | 114,000; 318 ms; 410 ms |

That was the slowest of four machines. On the others the fleet took 1.8 to 2.8 s, and 3.9 to 5.9 s.

## Small changes

| change | by itself |
|---|---|
| A partition keeps a grant in 12 bytes, not 192 | A spike saw store reads fall from 82,000 a second to 2,200 in 62005. It was not measured again |
| A Bloom filter answers late spawns under a final root | 290 µs → 11 (`BenchmarkLateSpawn`). No change in the draw, whose 640 ended roots get few late spawns |
| The reserve has a leaf for each adopting root and partition | An adopted carrier of twelve services reserves about 530 bytes, not 6,900. That is computed |
| A late delivery is followed by an empty one, and not sent again | A partition that is held for 3 s gets a fence once, where it got it every 400 ms |
| All of a node's views are renewed together, and a late answer counts | No change in CPU that could be seen: 16.3 s → 16.0. A view now outlasts a shard that takes a second to answer |

For the delivery, a timeout that doubles would have been shorter. But its first expiry still loses the confirmations, which a partition gives only once.

## Steady leaders

The spike repeated a leader's heartbeats from another goroutine for up to 3 s, so a stuck leader also kept its place for 3 s.
Now the leader sends them itself, between the events and entries of a late round. One that is stuck falls silent as soon as before, and no atomics are needed.
The price is that a single step, or a wait for a core, of over 450 ms still starts an election.

A disk causes a handover when half of the last second found a slow write waiting. **Our first version remembered that for 3 s, and the fleet still had 24 and 51 changes of leader.**
The three nodes shared a disk and its stall, and forgot it at different moments. All the leaders then moved to whoever forgot first, and back.
A leader now forgets a stall sooner than a follower does. Of seventeen later runs, eleven had no change, and the others had 1 to 18. Those whose logs we read were handovers by one node.

## Spawns

| change | workload | before | after |
|---|---|--:|--:|
| One queue. Minting leaves the window and gets workers of its own, and nodes that share a machine share its cores | the overload: confirmed a second | 71,000 | 136,000 |
| Two entries of spawns in flight, not three, so that a cut finds a place | the overload: acknowledgement p99, two runs | 912, 970 ms | 478, 270 ms |
| A request's spawns share their memory at the shard | `BenchmarkSpawn` | 2.9 µs, 15 allocations | 2.2 µs, 5 |
| A batch is decoded into shared memory | `BenchmarkDecodeASpawn` | 0.78 µs, 9 allocations | 0.45 µs, 1 |
| The spawns of rebound parents go in a request of their own | the draw | | within the noise |
| Spawns and rebinds wait for the node's round | `one-shot` and the overload, both orders | | no change |

We chose the front's queue over the shard's, since it refuses before twelve of the thirteen MACs are checked. The shard bounds only its memory.

**Small entries lost.** With 512 spawns to an entry in place of 2,048, the overload's acknowledgements took 243 to 274 ms, and that was kept at first.
But a quarter of the load on four shards hid a shard's limit. With the draw on one shard, all four runs with 512 failed effects, 0.6 to 5.4%.
With 2,048, three of five failed none, and the others 0.2 and 0.3%. That shard was awake 80% of the time, and got half a core.

The draw stopped failing in the build that first passed over rebound parents, and we took that for the cause. Switched off later, it failed nothing either.
It stays, because a holder's shard that is down would otherwise hold up every spawn of a request.

**The floor of 6.3 µs is missed.** Scaled by the HMAC, a spawn costs roughly 14. Over a quarter is the 26 HMACs, of which two thirds is the library's padding and copying,
and [that is still not taken](spawns.md). The rest is flat: cache misses in three replicas, the tokens' text, TLS and gRPC.
In the overload, refusals still took 320 to 590 ms at p99, and 2 to 17% of the best rate was lost. A commit took 19 ms there, for lack of cores.
On a simulated clock, three times a shard's capacity is refused within 100 ms after the onset, and 95% of the capacity is confirmed.

## The storm

At 83 revokes and 500 rebinds a second, the three nodes spend 0.8 to 0.95 of a core here. **The goal of 0.3 is missed, and no change above moved it.**
The goal is about the floor of this protocol on the faster machine:

| | a second | cores |
|---|--:|--:|
| entries: for each revoke a cut, the holders and the evidence, and 35% more for adoptions and racing spawns | 345 | 0.17 |
| gRPC calls, two thirds of them rebinds | 640 | 0.08 |
| deliveries, renewals and heartbeats | | 0.04 |
| certificates | 83 | 0.025 |

Half of the profile is system calls and wake-ups, and a tenth is `Apply` on cold caches. At the median an acknowledgement took 7.1 ms:

| step | ms |
|---|--:|
| the generator, gRPC and the API | 1.9 |
| the cut's commit | 1.1 |
| to a partition and back | 1.1 |
| the fence's commit | 1.5 |
| the leaves, which a node signs one after another | 0.8 |
| waiting for the last of twelve | 0.7 |

**Holder naming and late confirmation stay.** With both switched off, in eight pairs of alternating runs on four machines, the acknowledgement's p99 was 0.7 to 14 ms worse in six.
On the two quietest it went from 17–24 ms to 20–25, and the median from 6.6–8.0 to 7.7–9.7. The CPU was the same.

Two things were reasoned away and not built. Confirming before the leaves would save 0.8 ms for a thousand more calls a second.
Letting an adoption wait 25 ms for an entry would save a tenth of the entries, and lose more racing rebinds.

## Certificates

| change | by itself |
|---|---|
| Base64 with vector instructions, from a library that the program already had | 686 µs → 615 (`BenchmarkRender`) |
| The manifest's entries are used again | 705 µs → 686, and 165 kB → 122 |
| An envelope does not pass through gRPC's pool, which cleared a MiB for each | That was 3 to 5% of the authority's CPU in the fleet |

The signature is two fifths of what is left. Its floor of 290 µs, on the faster machine, is mostly that.

## The fleet

A count of each shard's revokes by state, ten times a second, showed three things.

- **Rebinds that the cuts had overtaken each took one of 64 places in 50 ms,** only to be refused. In a full-sized run on four machines, the queue outlived its callers' timeouts, and their retries kept it full for 7 s.
  Refusals are now not counted, and rebinds have left the class of cuts and renewals. The fleet's queue was empty after 1.6 s, where it took 3.0.
- Evidence then ran at the pace of commits on a full machine. Each of three nodes rendered on three quarters of *all* its cores. They now share them, which by itself changed nothing that we could see.
- The rest is flat. A fence costs 3 µs in each of 36 replicas. Not making a ledger only to retire it, and not encoding a record between the commands that change it, was about a tenth of the first seconds' profile.
  Three runs of each could not show it: the last acknowledgement took 2.3 to 2.8 s, against 2.3 to 3.4 in four without.

Without rebinds and races, the same fleet is acknowledged in 0.9 to 1.2 s and certified in 3.0 to 4.1. **So the goals of 0.5 and 2 s are missed here,** by about the factor by which this machine is slower,
and by twice as much again with the rebinds. Those cost their own CPU, and a third of the roots then need two more steps, each of 150 ms on a full machine.
