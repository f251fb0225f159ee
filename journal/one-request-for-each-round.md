# One request for each partition and round, and what is left at the sinks

**We set out to halve the sinks' processor time, and took off only about 6%,** with a fifth of the stand-in upstreams' and the leaders' longest turns. No part is large, and a quarter to a half of the time belongs to rounds and not to effects.

## Where the time went

At d8cc11fb, three sinks took 6.2 cores at 120,000 effects a second of `real-fleet`, which is 52 µs against a floor of 12. These are 16,723 samples of `perf`, with the kernel's.

| part | µs an effect |
|---|--:|
| the way in: reading frames 1.6, the door 1.0, and checking tokens, copying and making requests 7.2 | 9.8 |
| the way out: making answers 2.5, and writing them 1.7 | 4.2 |
| the leader: taking requests 1.3, deciding 2.9, the service 0.4, and replying 2.0 | 6.6 |
| applying: the leader 2.9, and two followers 5.4 | 8.3 |
| embedded upstreams: starting acts 1.2, the stand-in's client 2.6, and settlements 0.4 | 4.2 |
| rounds: the log 1.7, peers 2.3, and Raft's turns 1.7 | 5.7 |
| Go's scheduler and hand-offs | 2.6 |
| the collector 2.5, and new pages 0.7 | 3.2 |
| checkpoints 0.7, and Pebble 1.3 | 2.0 |
| the archive | 1.7 |
| leaves 1.3, and other jobs 0.4 | 1.7 |
| the rest | 1.8 |

Within those parts, system calls are 8.7 µs and allocation 4.3. An effect allocated 7 KB on the three nodes together.
A follower's work for an external effect takes 0.75 µs in `BenchmarkPermits`, on a quiet core, and about 2.7 in the drill. So the machine's shared caches and memory seem to multiply every part, and no one function is to blame.

**Go's own profiler misled us.** It samples at the kernel's ticks, which fall in step with rounds and with the generator. One profile gave the way in 0.1 µs, where `perf` gave 4.2.

## What changed

Unless a line says otherwise, runs had eight cores of a shared machine, lasted 10 s, and sent 35,000 effects a second from nine Go clients through edges. The same build's runs differ by 15%, as the generator's cores do.
The workloads are in [experiments/sink-rounds](../experiments/sink-rounds).

| change | its own gain |
|---|---|
| **The calls of a round share one batch** (`sinkapi/platform.go`). Each frame made a request for each partition, which then waited at the leader for the round. Settlements now wait too, and wake nobody | With it off and on in one build, alternately: the sinks took 2.88 and 3.09 cores against 2.42 and 2.79. Over the generator's cores that is 7% less. The median effect took 9.8 and 10.2 ms against 9.2 and 9.4 |
| **A small frame is checked where it was read,** with the token that the door has parsed | Not measured alone. It removes a copy of each payload and one wake-up for each frame |
| **A `guard.Forgetful` upstream's seats and payloads are used again** | Seats were 16% of all allocated bytes. The gain in time is within the noise |
| **The stand-in writes from the goroutine that has the batch,** on both sides, and serves a usual POST without net/http | Two wake-ups fewer for each act. See the last table for its cores |
| **The archive's open batch lies in pieces** (`archive/parts.go`) | Growing it had kept a group from its work for 5 to 6 ms, twice in 10 s. It was 18% of all allocated bytes, and now allocates only its own size |
| **A follower indexes its first 4,096 rows at once** | Its first checkpoint had taken up to 10 ms for that, which was the longest turn that we saw |
| **Young permits are counted only when somebody searches them** | `BenchmarkPermits`: 823, 774 and 740 ns against 738, 735 and 757, which is unclear. In the drill those counts were 1.8% of the sinks' time |
| **Settlements ride with a fence that meets a permit** (`sink/awaited.go`) | With rounds of 2.5 ms, none: the p90 of a revoke's wait for permits was 2.44 ms against 2.46. With rounds of 7.5 ms, as on a crowded machine, it fell from 2.88 to 1.31. One run each |
| a root's first row shares its encoded place, and a whole receipt is read from its admission | Each was about 1% of the profile, and neither was measured alone |

## All together

A 13 s copy of `real-fleet` ran at 36,000 effects a second on 16 cores, in the order old, new, new, old. *Old* is d8cc11fb, and *new* is that commit with these changes alone. No effect failed, and no run had a violation.

| | old 1 | old 2 | new 1 | new 2 |
|---|--:|--:|--:|--:|
| the sinks' cores | 4.02 | 3.91 | 3.83 | 3.68 |
| the upstreams' | 1.45 | 1.43 | 1.13 | 1.11 |
| the edges' | 2.94 | 2.89 | 3.10 | 3.02 |
| the authority's | 2.45 | 2.42 | 2.60 | 2.61 |
| the generator's | 2.37 | 2.38 | 2.52 | 2.49 |
| live p50; p99, ms | 23; 74 | 27; 89 | 27; 75 | 25; 73 |
| certificate p50; p99, ms | 12; 27 | 15; 35 | 14; 31 | 14; 29 |

**The other tiers took up what the sinks gave back, and no wait changed clearly.** The authority's spawns meet none of these changes. So we guess that on a machine this full, a core that comes free is spent on smaller batches.
We had expected the one request to save more. But `perf` shows that the requests' parts fell by only 5 µs of 110, since at this rate a partition has eight effects in a round. The changes were not measured alone at 120,000 a second.

A lone call through an edge took 2.12, 1.82 and 1.34 ms at the median with the old build, and 1.91, 1.51 and 1.46 with the new, in turns.

## Designs that lost

- **Several open batches, each with one owner at a time,** needed no lock while calls were checked. But a batch that was being filled as the round began missed that round, with all its calls. Checking first and joining under a lock leaves only the copy of an operation under it.
- **A request that the leader closes when it reads it** would be closed by every acknowledgement and renewal, since each gives the leader a turn. So the node runs a prelude before the round.
- **One goroutine for a whole round's answers** would write to hundreds of connections in series. A batch therefore leaves early at 24 connections, or at 512 calls.
- **One thread for each stand-in upstream** took them from 0.77 cores to 0.69 and 0.70, and would cap a proxied one. They keep four.
- **Reusing the archive's buffers** is unsafe, since a deposed leader may still be signing one.

A convoy asks once what the service's patterns allow. Kept open for a round, it would have let a call pass after its node had learned that it may not. A batch therefore leaves when the node's settings or its lease change.

## What stands in the way

1. **Rounds.** At 25,000 effects a second, gaps of 7.5 ms in place of 2.5 took the sinks from 2.57 and 2.93 cores to 1.61 and 1.63, and the upstreams from 0.7 to 0.35. The median effect rose from 10 ms to 17.5.
   The generator took a quarter less in those runs too, so the host was calmer. Between 1 and 2 cores thus go to rounds at any rate. [Their pace](rounds-on-a-crowded-machine.md) is the largest lever left, and it trades against every call's wait.
2. **Each external service has its own upstream,** and so its own write, read and wake-up in each round. That is about a third of a core at the sinks, and half a core at the upstreams.
3. **One record for a root's twelve services** was not built. A root's first row at a partition costs each replica about 5 µs, which we estimate at 0.5 µs an effect over the whole file. Restores read those records, so it needs a new format.
4. **Followers apply everything.** That is 5.4 µs, and a failover needs it.

`storm` sends large batches from few clients, and five of its six effects are atomic, so these changes hardly meet it. In a copy at 75,000 a second, the log, peers, Raft's turns and Go's scheduler were 40% of the sinks' time.

## What a second reader found

**A receipt could have another caller's payload as its result.** A forgetful upstream that takes no batches may return its payload, or a part of it. The seat kept that slice, and was used again before the receipt was encoded.
In a test of 50 effects, the first was answered with the last one's bytes. The row was right, so a replay disagreed with the first answer. No run could show it, since the stand-ins take batches, whose results were already copied. Both kinds now are.

A reading of the open batch, the young permits' counts, the archive's pieces and the settlements found nothing else, and neither did [the independent check](independent-check.md#mass-revokes-and-an-upgrade-under-faults).
