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

OLDNEW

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
A leader now forgets a stall sooner than a follower does. LEADERS

## Spawns

| change | workload | before | after |
|---|---|--:|--:|
| One queue. Minting leaves the window and gets workers of its own, and nodes that share a machine share its cores | the overload: confirmed a second | 71,000 | 136,000 |
| Entries of 512 spawns, and two in flight, so that a cut finds a place | the overload: acknowledgement p99, two runs | 912, 970 ms | 274, 243 ms |
| A request's spawns share their memory at the shard | `BenchmarkSpawn` | 2.9 µs, 15 allocations | 2.2 µs, 5 |
| A batch is decoded into shared memory | `BenchmarkDecodeASpawn` | 0.78 µs, 9 allocations | 0.45 µs, 1 |
| The spawns of rebound parents go in a request of their own | the draw | | within the noise |
| Spawns and rebinds wait for [the node's round](one-round-for-each-node.md) | `one-shot` and the overload, both orders | | no change |

We chose the front's queue over the shard's, since it refuses before twelve of the thirteen MACs are checked. The shard bounds only its memory.

The draw stopped failing in the build that first passed over rebound parents, and we took that for the cause. Switched off later, it failed nothing either.
The same build had [cheaper effects](roofline.md), which is the likelier cause. It stays, because a holder's shard that is down would otherwise hold up every spawn of a request.

**The floor of 6.3 µs is missed.** Scaled by the HMAC, a spawn costs about 13. A third is the 26 HMACs, of which two thirds is the library's padding and copying,
and [that is still not taken](spawns.md). The rest is flat: cache misses in three replicas, the tokens' text, TLS and gRPC.
In the overload, refusals still took 320 to 380 ms at p99, and 10 to 20% of the best rate was lost. A commit took 19 ms there, for lack of cores.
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

- **Rebinds that the cuts had overtaken each took one of 64 places in 50 ms,** only to be refused. The queue outlived its callers' timeouts, and their retries kept it at 65,000 for 7 s.
  Refusals are now not counted, and it is empty in about 2 s. Rebinds also left the class of cuts and renewals.
- Evidence then ran at the pace of commits on a full machine. Three nodes each rendered on three quarters of *all* its cores.
- The rest is flat. A fence costs 3 µs in each of 36 replicas. Not making a ledger only to retire it, and not encoding a record between the commands that change it, was about a tenth of the first seconds' profile.
  Three runs of each could not show it: the last acknowledgement took 2.3 to 2.8 s, against 2.3 to 3.4 in four without.

Without rebinds and races, the same fleet is acknowledged in 0.9 to 1.2 s and certified in 3.0 to 4.1. **So the goals of 0.5 and 2 s are missed here,** by about the factor by which this machine is slower,
and by twice as much again with the rebinds. Those cost their own CPU, and a third of the roots then need two more steps, each of 150 ms on a full machine.
