# Version 4 on separate machines

## The problem

Shared sinks, one round for each node and the one road for external effects were built on one machine. None had met a network or a real power loss.
The goals were those of [version 3](machines-version-3.md): no failed effect, a certificate's net p99 of 40 ms, and at most 5 s of silence after a fault.

**No run broke a promise of safety, and no node crashed.** Far fewer effects fail than with version 3. Every run missed the 40 ms, and isolated services missed the 5 s, as version 3 did on the same machines.

The machines are virtual, with 8 cores, and their traffic goes through tunnels that take about 0.4 of a core. Their hosts took cores away at times, which `top` shows as stolen.
Most runs had a second cluster of ours beside them, which may have caused that. Every figure is a single run, with default settings, and times are in ms.
The [method](../bench/machines/README.md) is beside the [results](../bench/machines/results/version-4.jsonl). "Fixed" is c1f5928 with the change of 1f117c3.

## Real faults

The storm on six machines. The first three figures are the longest silence of a partition, in seconds. The limit of 5 s is on the fourth, a whole service's silence.

| layout, commit | one loses power | one is cut off | all six lose power | a service | effects that failed | most stolen at the restart |
|---|--:|--:|--:|--:|--:|--:|
| shared, e5d2468 | 0.69 | 0.73 | 6.4 | 3.9 | 2.1% | not measured |
| the same, with a profile | 0.91 | 0.77 | 10.2 | 4.0 | 2.9% | 48% |
| shared, fixed | 0.69 | 1.3 | 5.3 | 3.6 | 2.1% | 13% |
| shared, 46c719e | 0.73 | 0.59 | 5.3 | 3.3 | 1.8% | 8% |
| isolated, e5d2468 | 0.53 | 0.68 | 7.4 | **7.4, missed** | 2.1% | 26% |
| isolated, fixed | 0.61 | 0.54 | 6.1 | **6.1, missed** | 4.3% | 50% |
| version 3, 6d30ab2 | 0.55 | 0.56 | 5.05 | **5.05, missed** | 1.4% | 12% |

The total loss includes 1.5 to 3 s with nothing running. A service of six partitions answers as soon as one does, so the limit is easier to meet with shared sinks.
**Held to each partition, as version 3 was, they miss it too.**

### A start walked its whole log at every tick

We first blamed the replay, and planned to checkpoint after half a second of applying. Two kills of an isolated cluster, one with the page cache emptied, recovered in under 4 s, and the profiles of `mail` showed about 0.4 s of replay.
A profile of the shared sinks after a real power loss found the cause. In their first 3 s, the replay took 8.3 s of CPU, and looking for changes of members took 8.0.

A replica looks for those at each tick and each poll, until every member has answered. It asked Raft's storage for all its unapplied entries, and that measures each one.
One slow member keeps the others polling, and its own polls queue up ahead of its replay. One machine never showed it, perhaps because its members all start together.

| option | why or why not |
|---|---|
| Checkpoint more often | It costs CPU all the time, and the walk would stay |
| Get the entries without measuring them | Still a walk at each tick |
| **The log keeps its changes of members in a list** | chosen, in 1f117c3 |

The walk left the profile. The slowest partition went from 6.4 and 10.2 s to 5.3 twice, but the hosts were calmer too, so we cannot say how much of that is the fix's.

### What is left

On shared sinks the replay is now the largest part: 13 s of CPU over six nodes in their first 3 s. A node may leave 160 MiB unsaved, which [saves CPU](ledger-memory.md) until a restart.

In the isolated run that still missed, the machine that lost half its cores was serving 3.7 s after the power went. A group [waits for all its members](../docs/development/replication.md) after such a loss,
so the control group had no leader until 4.3 s, and no service could act before. `payments` took 1.8 s more. More checkpoints could have saved only a part of that, so we did not build them.
We did not run it again on calmer hosts.

## The storm

150,000 effects a second on the same six machines, in this order. No effect failed.

| version | CPU for each effect, µs | acknowledgement p99 | certificate p99 | live p50, p99 | most stolen |
|---|--:|--:|--:|--:|--:|
| 4, e5d2468 | 91 | 89 | 108 | 26, 104 | 27% |
| 3, 6d30ab2 | 97 | 68 | 87 | 18, 71 | 30% |
| 4, e5d2468 | 91 | 56 | 72 | 15, 59 | 24% |
| 4, fixed | 91 | 54 | 66 | 16, 66 | 11% |
| 3 | 96 | 51 | 60 | 14, 62 | 6% |
| 4, fixed | 85 | 33 | 42 | 13, 34 | 4% |
| 3 | 94 | 35 | 42 | 13, 42 | 3% |

The tails follow the stolen time, and not the version. At this rate version 4 saves only 5 to 10% of the CPU. Its gain comes with load, as rounds fill: 40 µs at four times the rate.

## Three fresh wide draws

At e5d2468. No effect failed, where two of version 3's three fresh draws failed 9 and 13%. Those had other seeds, and were not wide.

| draw | what it has | certificate p99 (net) | live p99 | CPU, µs | busiest goroutine | idle, of a machine |
|---|---|--:|--:|--:|--:|--:|
| 78001 | 27% one-shots; 20,900 revokes | 1,450 (145) | 156 | 140 | 33% | 22 to 37% |
| 78002 | 10 of 15 services external; 344,000 dead roots | 705 (373) | 420 | 152 | 32% | 21 to 32% |
| 78003 | 12 external services; 15% races | 1,050 (180) | 239 | 142 | 25% | 20 to 38% |

No goroutine was full, and the generators were under 3 ms late at p99. The machines were 60 to 80% busy, with up to 10% stolen, and the sinks' profiles are flat: the largest parts take 10 to 16% each.
We guess that threads wait for a core at each hop, and did not trace it. In 78002 the live p99 is about 50 until the storm begins.

## More load

| run | commit | failed | CPU, µs | certificate p50, p99 | live p50, p99 |
|---|---|--:|--:|--:|--:|
| `four-times.json`, six machines | e5d2468 | 0.52% | 43 | 91, 15,900 | 47, unbounded |
| the same, six others | 46c719e | none | 40 | 41, 292 | 22, 302 |
| 1.5 million a second for 45 s, 12 machines, 100,000 roots | fixed | none | 33 | 53, 234 | 35, 302 |

Version 3 failed 9.5% of a cut of the first. In our first run one machine had 16% stolen and 11% idle. Its sink fell behind, and leaders changed 100 times.
**Certificates then took up to 20 s while most acknowledgements took under 2**, and we did not find out where they waited.
In the second, the six machines were a quarter idle with nothing stolen, but the upstreams' machine had 52% stolen. The twelve were 16 to 41% idle, and no goroutine was over 45% busy.
