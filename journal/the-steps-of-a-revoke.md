# The steps of a revoke, and the settings that were tried on them

## The problem

A certificate takes 10 ms at the median in the storm, and the goal is 10 at p99. Under `real-fleet` its p99 is about 40, and the goal is 25.
We wanted to know whether a setting, or one slow step, explains that. **Neither does.** One setting was worth changing, and both goals are still missed.

The runs are cuts of 22 s with all 40,000 roots, on virtual machines of 32 cores that ran nothing else. Times are in ms, and CPU in µs for an effect. No run broke a promise.
**Identical runs differ by half:** six of the storm had a p99 of 16 to 26, and six of `real-fleet` at 50,000 effects a second 28 to 43. So a single run shows only a large change.

## The steps

[A patch](../experiments/revoke-steps/timestamps.patch) to commit 1e5b4950 stamps each step. A step at the partitions ends with the last of the twelve.
Each pair of columns is one run of 1,400 revokes. It has the means of the middle half and of the slowest fortieth.

| step | the storm: middle | slowest | `real-fleet`, 50,000: middle | slowest |
|---|--:|--:|--:|--:|
| the operator's timer is late | 0.6 | 0.7 | 0.7 | 1.0 |
| the call reaches the shard | 0.4 | 0.6 | 0.7 | 1.9 |
| **the cut commits** | 1.5 | 2.0 | 2.2 | 3.9 |
| the fences arrive | 0.8 | 1.7 | 1.2 | 2.2 |
| **the fences commit** | 2.3 | 4.4 | 3.0 | 5.7 |
| **open permits settle** | 0.3 | 3.4 | 1.7 | 9.3 |
| leaves are made and signed | 1.0 | 1.1 | 0.8 | 0.7 |
| they reach the shard | 0.6 | 1.0 | 0.9 | 4.3 |
| **the evidence commits** | 1.6 | 2.2 | 2.3 | 3.5 |
| the certificate is made and sent | 1.2 | 1.5 | 1.3 | 2.4 |
| all | 10.3 | 18.6 | 14.8 | 34.9 |

A write and its sync take 0.3 to 0.4 at the median, so they are only a fifth of a commit. A message between two processes takes 0.3 to 0.6, and a revoke has ten in a row.
The largest part of the real fleet's tail is effects that raced the revoke and won. Each must go to its upstream and then commit a settlement.

## Settings

Each row changes one thing, and has one run unless it lists more.

| | the storm: CPU | certificate p50; p99 | `real-fleet`, 60,000: CPU | certificate p50; p99 |
|---|--:|--:|--:|--:|
| none | 41 | 10.3; 18 | 293 | 17; 43 |
| files in memory, to price the disk | 36 | 7.8; 14 | 302 | 12; 27 |
| five or four threads for a node, in place of 32 | 42 | 9.9; 17 | 282 | 17; 54 |
| a collection every 10 s, for 6 to 8 GiB more | 42 | 10.8; 18 | 293 | 17; 40 |
| rounds of up to 5 ms, in place of 2.5 | | | 291 | 16; 40 |

| a later series | the storm: CPU | certificate p99 | `real-fleet`, 50,000: the sinks' cores | certificate p99 |
|---|--:|--:|--:|--:|
| none, six runs | 37 to 47 | 16 to 26 | 7.3 to 7.6 | 28 to 43 |
| rounds of up to 3.5 ms | 39, 35 | 18, 17 | 7.1 | 29, and a collapse on a crowded host |
| those rounds, and six threads | 48, 35 | 24, 15 | 6.7, 6.3 | 37, 27 |

- **A node now takes an even share of its machine's threads,** at least six, and the authority twice that. It had eight times its share. In both series that saved the sinks about a tenth of their CPU under `real-fleet`. No gain in the p99 is shown.
- **A batch's goroutine grows its stack once, while that is empty.** Growing in mid-work was 6% of a sink's profile and 3% of the authority's. We have no run of this change by itself.
- Longer rounds add 0.7 to a live effect's median in the storm, and were left out. So was a longer beat for an edge's batches that have settlements: in four pairs of runs it saved under 1% of the CPU.
- The runs with less timer slack all met a crowded host, and say nothing.

Those two changes and [the edges' huge pages](edges-in-overload.md) then ran alternately with commit 1779f0d4, in cuts with 10,000 roots at 65,000 effects a second. The generator was late in all, by 5 to 8 ms at p99, and the first older run had a crowded host.

| | CPU | certificate p99 | live p99 |
|---|--:|--:|--:|
| 1779f0d4 | 274, 269, 269, 270 | 124, 46, 41, 41 | 433, 178, 152, 155 |
| now | 252, 258, 258, 263 | 35, 35, 43, 38 | 97, 126, 108, 101 |

## A mass revoke

Four cuts of `whole-fleet` met a crowded host. They certified their 36,000 roots in 7.3 s as it was, 6.1 with six threads, 10.3 with twelve shards, and 4.5 with twelve shards, six logs and rarer collections. Leaders changed in all but the second.
So six threads did no visible harm, and nothing else follows.

The whole workload then ran alternately on two commits, and shows no clear change. In the first pair, leaders changed twice on each side, and the older commit failed 22 effects.

| | all acknowledged, s | all certified, s |
|---|--:|--:|
| 1779f0d4 | 3.5, 2.4, 2.0 | 7.9, 5.8, 5.0 |
| e586e00d | 3.5, 1.8, 2.1 | 7.7, 5.0, 4.8 |

A profile of 9,000 roots on 8 shared cores gave the authority 1.45 ms for a root. Its certificate takes 0.46 of that, of which the signature is 0.11. Three applies take 0.28, the leader's other work 0.26, and the collector 0.11.
No function of a shard's own has a twentieth. The goal of 2 s needs all of those halved, or more shards, which cost CPU all day.

## Wrong guesses

- **That the collector made the tail.** Five times fewer collections changed nothing.
- **That the archive's writes slowed the syncs.** Without an archive the p99 was 39.
- **That a step would stand out,** now that twelve services share a log.

## What to try next

Only fewer steps can reach the storm's goal. [Early holds and an early certificate](a-shorter-revoke.md) would each remove one commit. By the first table that is 3 of the median's 10.3, and 4 of the tail's 18.6, before their own cost.
That still misses the goal, and each adds rules on which a false acknowledgement would hang, so neither was built.
The real fleet keeps 83% of the machine busy at 60,000 effects a second, a fifth of that with its generator. Its waits will fall only with the CPU, or with more machines.
