# Cold memory in a sink

## The problem

`real-fleet` at 80,000 effects a second, on 32 cores, cost the sinks of commit cb595250 89 µs an effect. The aim was to halve that. **It was missed by far: the changes below save about a thirtieth.**

| where the sinks' time went | % |
|---|--:|
| Apply, on three replicas | 18 |
| the Sink API: frames, the door, tokens and answers | 18 |
| the embedded guard, and the stand-in's calls to its upstream | 13 |
| the leader's other work on operations | 10 |
| leaves, searches and moves, mostly seeks in Pebble | 9 |
| the collector and the heap's pages | 7 |
| checkpoints and flushes | 6 |
| the log and the peers | 6 |
| Go's scheduler | 4 |

Only one item stood out. Finding a root in the ledger took 5.9%, although a prefetch had just asked for that root. Its record had room for an id of 13 bytes, and the drill's are longer, as a UUID is.
So each comparison followed two pointers to cold memory. `BenchmarkStorm` had hidden that with ids such as `run-17`, and now has longer ones.

## Each change

Three pairs of runs of a cut with 12,000 roots at 15,000 effects a second. The two of a pair ran at the same time, each on 8 cores of a shared machine.
All six were late and failed 136 to 329 of 374,259 effects, mostly because none of the 1,000 callers had a free connection. So they say nothing of latency. None broke a promise.
The changes ran together. Each row is the time that the sinks' profiles of 18 s have in the functions which that change touches, in ms.

| change | before | after |
|---|---|---|
| a root's record has three cache lines, and holds an id of up to 81 bytes: lookups | 1290, 1210, 1140 | 380, 400, 380 |
| its price, in the prefetch | 430, 550, 550 | 680, 750, 690 |
| `share.Counts`, one array, replaces three maps of what is under way | 450, 420, 410 | 270, 260, 200 |
| an external effect's payload is copied once; this includes a lookup of the row above | 280, 360, 350 | 200, 210, 130 |
| up to eight batches that are answered together share a goroutine and a write | 1160, 880, 1120 | 810, 1070, 870 |
| a group no longer copies a batch of the archive for the next checkpoint: applying a seal | 140, 120, 110 | 60, 100, 80 |
| **all of the sinks' time, in s** | 38.9, 39.9, 39.2 | 37.1, 38.5, 40.7 |

The rows add up to 3%, and the totals do not show that outside their noise. The shared write lost one of its three pairs.
By itself, the first change took `BenchmarkStorm` from 1531, 1470 and 1612 ns a row to 1421, 1167 and 1486. A root with a very short id now takes 64 bytes more.
The runs after the changes also had the rarer checkpoints of the next section, which show no gain at this rate.

## Rarer checkpoints

Twelve services share the 32 MiB after which a log checkpoints. [A patch](../experiments/rarer-checkpoints/shared-logs.patch) gives a shared log 96 MiB.
These are all the runs of a cut of `all-external`, with 20,000 roots at 70,000 effects a second, again on 8 shared cores. All were late, and none failed an effect.

| | the sinks' time, s | in checkpoints | in scans of the store | the cluster's memory, GiB | live p99, ms |
|---|--:|--:|--:|--:|--:|
| before | 73.2, 75.5 | 4.4, 4.3 | 1.8, 2.0 | 4.9, 4.7 | 483, 259 |
| **with the changes above** | 72.1 | 3.5 | 1.5 | 4.4 | 122 |
| and the patch | 69.7, 55.6 | 2.3, 2.4 | 1.1, 0.9 | 6.0, 5.8 | 421, 336 |

By the two columns that it touches, the patch saves about 2% for over 1 GiB of memory. It does not explain the total of 55.6, which is probably the machine's drift.
It also lengthens each flush and a restart, so it was left out.

## What was not built

- **Flat permits that the leader decides.** Opening, finding and closing permits is about 3% of this profile, so a second form of permit cannot gain more than that here.
- **The cause of the live p99** was not found. No pause was measured. The busiest leader was 60% busy on a full machine, so waiting alone may explain it.

## What to try next

1. Measure the rarer checkpoints over a long run on a quiet machine, with compactions and latencies.
2. The embedded guard sends one request for each service, partition and kind of call, each on a new goroutine. One request for each log would share those costs.
3. The door's map of roots takes 1%, and could be a flat table too.
4. The search for old rows reads every root's head, which takes 1% with an archive after 15 s.
