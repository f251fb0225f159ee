# Version 3 on separate machines

## The problem

The partitions and the authority were rewritten on one machine. [Six machines](six-machines.md) had failed 7 to 15% of a draw's effects with version 2.
The goals were no failed effect and a certificate's net p99 of 40 ms there, and the same 40 ms on 48 machines. **All of those are missed.** The real faults pass.

The machines are virtual, with 8 cores. Tunnels take 1 to 1.5 cores of each, and a round trip is 2 to 4 ms under load. Every figure is a single run, and times are in ms.
The [method](../bench/machines/README.md) is beside the [results](../bench/machines/results). No run broke a promise of safety.

## Three seeds to work on

| draw | what it has | at 0546592: failed; certificate net p99 | at its last run |
|---|---|---|---|
| 62001 | 12 external services, 71% one-shots, 400,000 roots | 56%; 112,000 | 17%; 775 |
| 62002 | 60% one-shots, a surge | 1.8%; 441 | none; 108 |
| 62003 | all atomic, 400,000 roots, a surge | none; 109 | none; 81 |

### One election silenced a service for good

In 62001 `tickets` lost its leader after 6 s, and was silent for the other 84 and beyond. The drill counts that as a violation of progress. Every external effect under way had left its batch,
and was asking again by itself, on a goroutine of its own. Half of each node's CPU went on those calls, and each new leader was starved and deposed in turn.

| option | why not |
|---|---|
| Bound how many retries run at once | Single calls would take seconds to drain a backlog |
| Gather every single call in the node | It would put a second queue in front of callers that have no trouble |
| **The pipeline gathers its own stragglers, with at most 2,048 unanswered** | chosen, in 8db3565. Calls that end permits have a lane of their own |

Only the last was built. We did not see the collapse again, though 62004 later had an election at an overloaded external service.
What is left in 62001 is the one partition of `payments`, which is offered 62,000 external effects a second. Its goroutine was awake 91% of the time, and got 0.36 of a core.

### A backlog that no deadline saw

Twice an atomic service confirmed nothing in time for a minute, while its leader committed effects whose callers had gone: in 62002, and at four times the storm's load.
We blamed the client's queue, and did not change it. It has not recurred since fc7e2aa and 9d3a6df, which refuse an overload earlier and count the wait in the leader's mailbox.

### The authority filled three machines

`init` gave the authority three nodes, and one led two of the four shards. With one build on one set of machines, 62002 took 185 ms with three nodes, which refused 23,000 spawns, and 108 with six, which refused none.
Six cost 7% more CPU. The default is now one for each machine, up to twelve. Its price is that more machines hold the authority's keys.
The same change [did not help version 2](six-machines.md#drawn-workloads), whose partitions gave way first.

### What did not help

The busiest leader's threads waited 1.8 s in the kernel's run queue for each second that they ran, with two cores idle and 110,000 context switches a second.
We guess that this is the cost of waking a virtual core. We tried these on cuts of 62001:

| trial | result |
|---|---|
| `SCHED_BATCH`, a slice of 0.3 ms, or nice 5 for all but the busiest leader, switched every 10 s | no change that stood out from the drift |
| 4 threads for every node | certificate p99 175 and 189 on two clusters, against 97 and 203 |
| 2 to 6 threads, fitted to each node's load by hand | 121 and 59, with 5 to 8% less CPU. A node would have to find that number for itself, so it is not built |

## Three fresh seeds

At 9cb6459:

| draw | what it has | failed | certificate p99 (net) | live p99 | busiest goroutine |
|---|---|--:|--:|--:|--:|
| 62004 | the busiest service is external and slow; 14% rebinds; a surge | 13% | 10,100 (9,870) | unbounded | 87% |
| 62005 | 4,000 roots of 2,250 carriers, replaced in the storm; 34% one-shots; 15% rebinds | 8.8% | 2,870 (2,420) | unbounded | 81% |
| 62006 | 400,000 roots; two slow services | none | 1,720 (63) | 218 | 35% |

The first two are calm until the storm begins, and are worse than version 2's draws, which had other seeds. In 62005 the calls then double, and the generators fall 70 ms behind.

**We have not found why a revoke takes 10 s in 62004.** It can begin before the surge, and with no election. We suspected the stragglers' bound, and then the 10 s for which a guard repeats a lost admission.
A cut took 10.7 s with no bound, and 12 s when the guard gave up at the first `OVERLOADED`, so neither change was kept. In both draws the leaders' goroutines waited for store reads 4 to 9% of the time,
against about none in draws with fewer rebinds. One follower waited 86% of the time. Our one profile caught a run that had not tipped over yet. Listing permits took 17% of the leader's goroutine in it.
A partition caches 32 MiB of roots' records, at 192 bytes for each rebound carrier, so many rebinds may overflow that. A cut with two services and 12,000 revokes made only 4 reads a second,
with that cache or with eight times the room. So that guess is unconfirmed, and the cache stays as it is.

Four times the storm's load, for 50 s, confirmed 513,000 effects a second. It failed 9.5%, nearly all at `payments`, with a certificate p99 of 716. The storm itself failed none, at 44 ms (0546592).

## Real faults

The storm on six machines, with the limits of version 2's power loss. The table has the longest silence of a partition, in seconds. The limit is 5.

| commit | one machine loses power for 3 s | one is cut off for 8 s | all six lose power | slowest certificate | effects that failed |
|---|--:|--:|--:|--:|--:|
| 66a4a5a | 0.54 | 0.52 | 4.0 | 4.0 | 0.7% |
| 9cb6459 | 0.55 | 0.65 | 2.6 | 3.2 | 1.0% |

The total loss includes 1.4 s with nothing running. We did not run the 28 faults of `faults.json` on this version.

## Twelve and 48 machines

For 45 s each. No effect failed.

| machines | version | CPU for each effect, µs | live p50, p99 | certificate p50, p99 |
|---|---|--:|--:|--:|
| 12 | c518433 | 66 | 13, 48 | 28, 53 |
| the same 12 | version 2 | 69 | 13, 48 | 27, 53 |
| the same 12 | version 1, at three quarters of the load | 75 | 12, 63 | 28, 71 |
| another 12 | 9cb6459 | 69 | 14, 47 | 29, 57 |
| 48 | c518433 | 89 | 29, 304 | 80, 237 |

Version 1 [once took](many-machines.md#scale) 15 and 36 ms on twelve machines, so we feared a regression. It is no faster than version 3 on today's. One of its generators missed the start.

At 48 the machines had three idle cores, but TCP's median round trip was 7 to 19 ms. Each sent 60,000 to 80,000 packets a second, and a generator sent 130,000 for its 94,000 effects.
A batch lingered for 0.4 ms for each call in the last, so a stream of under 2,500 calls a second hardly batched at all. We tried two cures, for 18 s, with a twelfth of the carriers:

| machines | trial | live p50, p99 | certificate p50, p99 |
|---|---|--:|--:|
| 48 | 48 shards | 26, 105 | 65, 121 |
| the same | 12 shards | 25, 68 | 60, 98 |
| another 48 | 48 shards | 29, 98 | 71, 136 |
| the same | **a batch also lingers for a quarter of the time that answers take** | 20, 152 | 44, 107 |

The second is b2648df. A generator then sent 78,000 packets a second. On six machines it saved an eighth of them. The storm's certificate p99 was 35 and 30 with it, against 34.
A cut of 62001 took 328 and 261 with it, and once failed 0.5%, against 128 without. That cut had ranged from 97 to 203 before, so it may be noise or a cost. The full fleet has not run with it.

## A restore

At ab972d8, three machines of 4 cores kept their archive in SeaweedFS on a fourth. We destroyed all three under 25,000 effects a second, and restored on three others.

| step | result |
|---|---|
| `archive check`, of 1.4 million rows and 2,810 certificates | sound, in 4 s. History was known until about 1 s before the loss |
| from starting the nodes to the first certificate | 4 s |
| 200 certificates that we had saved | the same bytes |
| their ledgers | the 131 that we waited for had the same bytes, and verified. **One export took about 4 s** |
| listing the 17,190 forced roots | 13 s |
| a new root | committed, and was revoked |
