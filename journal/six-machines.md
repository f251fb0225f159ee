# Six machines with default settings

## The problem

Six machines as `rootfence init` lays them out used to collapse under a fleet of one-shot carriers: a fifth of the effects failed, and certificates took 38 s.
The storm that the product was tuned to had shown none of that. So we made the drill [draw its workloads](../docs/development/drill.md#drawn-workloads), gave it
floods and overloads, and ran them all on such a cluster.

## How we measured

Six virtual machines of 8 cores and 8 GiB of disk, with three authority nodes and one partition for each of twelve services. Three generators and the upstreams had
four more machines. A round trip took about 2 ms, through tunnels that use about half a core of each machine. We had several such clusters, whose speeds differed.
Every figure is **a single run**. [`results/six.jsonl`](../bench/machines/results/six.jsonl) has their measures and commits, and [the recipe](../bench/machines/README.md) is beside it.
No run broke one of the seven promises. Times are in ms.

## Drawn workloads

The goal was a certificate p99 of 40 ms on three draws that we had never run. **It is missed, by far.**

| draw, at c0d919d | what it has | live effects that failed | certificate p50, net p99 |
|---|---|--:|--:|
| 41 | 69% one-shots, 42% of effects at one service, a surge | 7.3% | 129, 621 |
| 42 | 4,000 roots of 2,700 carriers, replaced in the storm; 11 external services | 15% | 427, 1,610 |
| 43 | 400,000 roots | no figure | |

In draw 42 some new roots were refused their carriers for 90 s, which the drill counts as a violation of progress. It asks for about 290,000 spawns a second, and this authority
confirms 150,000 to 220,000 single ones. In draw 43 the authority's [reserve](disk-reserve.md) reached 7.2 GB of its 8, new work was refused, and we stopped the run in its audit.

**Our first guess about draw 41 was wrong.** The authority's machines were the busiest, so we gave it six nodes. A cut of the draw then failed 11% of its effects, against 0.6%
with three. Counting the refusals showed that they came from the busiest service's one partition. Its leader's goroutine was 79% busy on average at 65,000 to 85,000 effects a second:
13 s of 30 applying, and 6 taking requests in. Of those, 3.7 s were reads of stored rows, for keys that were replayed or refused. Past that the leader's mailbox
sheds by age, whatever the root. Draw 7 failed 0.16% in its surge, where an external partition was offered about 70,000 a second. So we gave that
service three partitions, and the cut still failed 3.2%, on the cluster where the whole draw had failed 7.3%. Neither change is a cure, and the defaults are as they were.

Cuts of 32 s from the seeds that we worked on:

| draw | commit | failed | live p99 | certificate, net p99 |
|---|---|--:|--:|--:|
| the storm itself | 43239d7 | 0 | 45 | 74 |
| 8: rebinds and zombies | 43239d7 | 0 | 49 | 51 |
| 6: half one-shots | 43239d7 | 0 | 122 | 126 |
| 3: 8 external services | 43239d7 | 4.6% | ∞ | 571 |
| 3, once external effects went in batches | after 8320dcd | 0 | 86 | 74 |
| 12: 72% one-shots, 10 external services | 43239d7 | 0.02% | 1,190 | 926 |
| 12, likewise | after c6826ac | 0 | 265 | 592 |

With a slow upstream the net figure stays high even so. It leaves out calls that began before the revoke was due, and a busy root begins more before its fence arrives.

### On one machine

Eight more seeds that nobody had run, 7301 to 7308, were run once each at 6bc0745 on one machine of 32 cores. Only one met the certificate's 30 ms, and none the live 25.

| draw | roots | one-shots | external services | surge | certificate, net p99 | live p99 | failed |
|---|--:|--:|--:|---|--:|--:|--:|
| 7306 | 40,000 | 0 | 6 | | 29 | 45 | 0 |
| 7302 | 40,000 | 0 | 9 | | 60 | 116 | 0 |
| 7304 | 400,000 | 0 | 3 | | 129 | 153 | 0 |
| 7305 | 4,000 | 28% | 6 | | 217 | ∞ | 7.3% |
| 7307 | 40,000 | 61% | 0 | yes | 280 | ∞ | 1.2% |
| 7308 | 40,000 | 19% | 9 | | 405 | 69 | 0 |
| 7301, the machine's first, on a contended host | 400,000 | 0.4% | 0 | yes | 410 | ∞ | 16% |
| 7303 | 40,000 | 19% | 6 | yes | 707 | 1,240 | 0.02% |

Every draw with a surge failed some effects, and the three with no one-shots had the shortest tails. None of these was profiled. The one goroutine of the busiest partition's leader,
and the cost of a spawn, are the places that draw 41 points to.

## Floods

At 696354d, with the files as shipped. No other root's effect failed in any. The goal for their p99 is 1.5 times calm, and for the flooders' own acknowledgement 100 ms.

| flood | others' p99 | calm | flooders' acknowledgement |
|---|--:|--:|--:|
| small payloads | 37 | 22 | 25 |
| 1 MiB payloads | 146 | 22 | 55 |
| spawns | 58 | 25 | 167 |
| permits | 86 | 26 | 176 |

The ratio is missed in all four, though shorter runs met it for small payloads and for spawns. [The scheduler's entry](scheduler.md) has the attempts and the profile.

## Overloads

At 696354d, for 60 s. The files' rates are meant for one machine of 32 cores, and are only 1.3 to 2.8 times this cluster's best.

| overload | sent, each second | confirmed, of the best | refusal p50, p99 | acknowledgement p99 | normal again, s | leader changes |
|---|--:|--:|--:|--:|--:|--:|
| goal | | 90% | at once | 100 | 2 | 0 |
| effects | 1,318,000 | 92% | 0, 456 | 620 | 7 | 0 |
| spawns | 880,000 | 71% | 118, 1,010 | 1,100 | 5 | 0 |
| both, from two generators of the three | 699,000 | 90%, just under | 282, 1,010 | 1,100 | over 7 | 0 |

The cluster bends and does not break: every rebound carrier ran on, and no leader changed. But **the acknowledgement misses its goal by six to eleven times**, and we have not found
which step takes the time. [The scheduler's entry](scheduler.md#the-overload-was-not-the-schedulers) has the attempts. Shorter runs of 14 s kept more of their best rate than these.

On one machine of 32 cores these files mostly measure the generator. In a cut of the overload of effects it sent live effects up to 10 s late, and took 11 s after the overload to
catch up. The live p99 then needed over 4 s more, probably while the client's throttle let go of the busiest roots.

A cut of draw 41 on that machine failed no effect, at 25 of the 32 cores and a certificate p99 of 86 and 146 ms. A spawn cost the authority's three nodes about 65 µs: a half in the shards'
goroutines, nearly all of it waiting for memory, and a tenth in the tokens' MACs. Six shards in place of four, with huge pages, gave 84 ms.

## Faults, disks and mass revokes

| run | commit | result | goal |
|---|---|---|---|
| The storm, with each disk capped at 250 MiB/s and 6,000 operations/s | 47486bd | certificate p99 43, and nothing failed | 60: met |
| All six really lose power in the storm, over 2.4 s, and start 1 to 2 s later | 47486bd | services were silent for 3.4 to 4 s, and two for 5.6 and 5.8; the slowest certificate took 7 s | 5 s: missed by two |
| 400,000 roots, and the authority's node with the most shards killed in a revoke of 10,000 (22 s) | after fccc029 | all certified in 3.3 s, and nothing failed | 5 s: met |
| The same, wiped | | no figure: set-up outlasted the time that we gave it | |
| 36,000 roots at once (18 s) | after fccc029 | acknowledged in 9.2 s, certified in 18.6; 0.6% failed | set for one machine |
| Four times the storm's load (25 s) | after c6826ac | 553,000 effects a second; 6% failed; certificate p99 386 | set for one machine |

The silence in the power loss includes the time for which the machines were down. "After" marks a build with one of the scheduler's changes on top of that commit.

## Against PostgreSQL at one latency limit

The [driver](../bench/postgres/README.md#at-one-latency-limit) now has an open loop and the storm. On one quiet machine of 32 cores (EPYC family 25), with 16 connections
and runs of 20 s, PostgreSQL 15 carried 425,000 effects a second at 22 µs each, with a revoke p99 of 18 ms and a live p99 of 108. At 440,000 the live p99 was 254.
So its rate was the bound, and not the revoke's 40 ms. It used under a third of the cores, and more connections may carry more. **We have not run those, nor rootfence beside it.**
