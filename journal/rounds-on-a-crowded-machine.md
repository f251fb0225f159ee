# Rounds are rarer on a crowded machine

## The problem

The six nodes took about ten cores at 60,000 effects a second and at 120,000. A cut of `real-fleet` at 10,000 a second still gave them four cores of eight.
Nodes have a higher priority than edges, and a round begins as soon as its gap has passed. So the nodes turned every free core into more and smaller rounds, while the edges' threads waited eight times as long as they ran.

[A patch](../experiments/rounds) stamps each step of a commit. These are of 20,000 effects a second on eight cores, which is more than those carry. Times are in µs.

| step | authority: median | p90 | sinks: median | p90 |
|---|--:|--:|--:|--:|
| from a call's arrival to its round | 38 | 306 | 749 | 3,270 |
| to the proposal | 133 | 2,688 | 103 | 1,041 |
| until the follower has read the append | 791 | 4,151 | 1,365 | 5,064 |
| to the follower's turn | 50 | 308 | 61 | 744 |
| until its sync begins | 298 | 2,039 | 572 | 2,923 |
| the sync | 806 | 3,014 | 933 | 3,720 |
| until the leader has read the acknowledgement | 481 | 3,488 | 732 | 4,332 |
| to the leader's turn | 46 | 329 | 53 | 624 |
| until the entry is applied | 150 | 2,129 | 335 | 3,333 |
| **from the proposal to there** | 5,181 | 10,897 | 7,089 | 14,476 |

| each second, on one node | rounds | syncs | writes of Raft's frames | turns | runners woken | confirmations of reads |
|---|--:|--:|--:|--:|--:|--:|
| authority | 290 | 322 | 897 | 1,703 | 773 | 106 |
| sinks | 500 | 365 | 1,062 | 2,226 | 1,211 | 35 |

**A wrong guess.** We expected the hand-off from a peer's reader to a runner to be slow, and planned to let runners read the sockets. It is the two steps of 50 µs, since Go runs the runner on the reader's thread.
The time goes where the kernel has to run a thread: after a message, after a sync, or after a preemption. A commit's median is about twice the sum of its steps' medians, because most commits meet one such wait.

Three things made needless rounds and messages:

- **The authority's rounds had no pace.** The gap goes by the number of calls, and an edge's frame of a hundred spawns counted as a lone call.
- **A repeated or refused spawn needs a confirmed read.** That sent heartbeats to both followers, which also released the spare follower's appends.
- **The spare follower got every append after 3 ms.** Once all commits took longer, it spared nothing, just when the machine was full.

## The options

Whole runs differ more than the designs do, so the designs took turns of 250 or 400 ms within one run. The host's other cores were busy, so compare only within a run. Small runs overstate what a round costs.

| run | design | rounds a second: authority; sinks | cores: authority; sinks | an effect's p50; p90, ms | a hurried commit's median at the sinks, ms |
|---|---|---|---|---|--:|
| 10,000 a second, 8 cores | as before | 444; 571 | 1.42; 2.62 | 99; 221 | 5.2 |
| | gaps of 2 to 7 ms, and the spare held for up to 20 | 214; 140 | 1.34; 2.46 | 59; 133 | 3.6 |
| | a kernel slice of 0.3 ms for nodes and edges | 411; 567 | 1.59; 2.67 | 123; 305 | 4.9 |
| | that, and gaps of up to 3.5 ms | 360; 377 | 1.46; 2.57 | 130; 278 | 5.7 |
| the same, later | as before | 668; 411 | 1.72; 2.69 | 42; 94 | 3.5 |
| | a busy node's round waits for the last one's commit | 554; 239 | 1.74; 2.53 | 41; 80 | 3.3 |
| | that, and gaps of 3 to 7 ms, and the spare held for 20 | 145; 133 | 1.33; 2.43 | 30; 56 | 2.5 |
| 40,000, 16 cores, collapsing | as before | 418; 412 | 1.95; 3.77 | | 7.7 |
| | one request for a round's spawns, and reads on entries | 336; 443 | 1.94; 3.46 | | 8.3 |
| | that, and a slice of 0.3 ms for nodes | 375; 465 | 2.17; 4.05 | | 5.1 |
| 13,000, 8 cores, collapsing | as before | 267; 465 | 1.20; 2.41 | | 7.1 |
| | two threads for each node | 276; 428 | 1.04; 2.09 | | 11.1 |
| 20,000, 8 cores, collapsing | as before | 246; 462 | 1.16; 2.54 | | 9.5 |
| | a timer slack of 50 µs, not 500 | 238; 450 | 1.12; 2.39 | | 6.1 |

A hurried commit is one that a revoke waits for. There are under 200 in each row. The commits of ordinary rounds were no sooner with the shorter slack: 7.1 ms against 7.0.
The sinks' 3.77 and 3.46 cores ran the same code, which shows the noise.

**Longer gaps made effects and revokes sooner,** although each call waits longer for its round. A short slice makes the nodes' commits up to a quarter sooner, but they then make more rounds, and the edges wait longer.

A long gap would only be a delay on a machine with free cores, and a slow commit does not tell a crowd from a slow disk or a far zone.
But a node already samples how long the kernel keeps a woken thread waiting (`host/waits_linux.go`). That averaged 0.9 ms in the last run below.

## What was built

- **The longest gap grows with that wait,** from an average of 0.1 ms, up to three times its length. A node with under about 2,000 calls a second keeps its pace, and cuts and fences wait for no round.
- **A round's spawns make one request to their shard,** and every two count as one more caller for the pace.
- **A round's entry confirms its reads.** A majority acknowledges it after the reads came, which is all that the heartbeats showed. Only calls that wait for rounds do this, so a revoke's reads never wait for a disk.
- **The spare follower steps in after twice the usual commit,** from 3 to 10 ms.

The next two tables are of a first build, which [stretched a light load's gaps too](#a-light-load), and counted eight spawns as a caller.

| in turns, in one run of 10,000 a second that collapsed | before | without the longer gaps | all four |
|---|--:|--:|--:|
| authority: rounds a second | 156 | 138 | 111 |
| confirmations by heartbeat | 101 | 35 | 26 |
| writes of Raft's frames | 657 | 502 | 471 |
| cores, mean | 0.83 | 0.79 | 0.76 |
| sinks: rounds a second | 346 | 356 | 140 |
| writes of Raft's frames | 770 | 734 | 550 |
| cores, mean | 1.44 | 1.29 | 1.25 |

## Where the gaps begin to grow

The first build began at a wait of 0.2 ms. These runs on eight cores compare that with 0.1 ms, and with gaps that never grow, in turns. Each row has about 300 certificates in the storm, and 40 in `real-fleet`.

| load | its average wait, ms | gaps grow from | rounds a second: authority; sinks | cores: authority; sinks | an effect's p50; p99, ms | a certificate's p50; p90, ms |
|---|--:|---|---|---|---|---|
| `real-fleet`, 20,000 a second | 0.4 | never | 567; 386 | 1.44; 2.32 | 56; 367 | 26.8; 55 |
| | | 0.2 ms | 311; 188 | 1.39; 2.28 | 50; 294 | 19.8; 37 |
| | | **0.1 ms** | 154; 142 | 1.24; 2.28 | 42; 160 | 17.1; 32 |
| the storm, 110,000 | 0.2 | never | 70; 512 | 0.83; 3.29 | 9.0; 28 | 10.3; 17.7 |
| | | 0.2 ms | 64; 409 | 0.83; 3.12 | 10.2; 29 | 11.9; 18.1 |
| | | **0.1 ms** | 71; 209 | 0.85; 2.80 | 11.6; 28 | 9.2; 13.5 |
| the storm, 25,000 | 0.06 | never | 74; 495 | 0.72; 1.83 | 5.0; 11 | 6.3; 8.4 |
| | | 0.2 ms | 68; 494 | 0.69; 1.83 | 4.9; 10 | 6.2; 8.4 |

So 0.1 ms was chosen, which is above the wait on a machine with room. On a moderately full one, it costs an effect's median 2.6 ms, and saves the sinks a seventh of their CPU.
A sample counted for at most 4 ms in these runs, and counts for 2 in the product, so that one stall hardly moves a calm node's pace.

We feared that a fence would wait behind the longer turns. The storm's rounds had three quarters of the full rate's effects, and its certificates were no later. `real-fleet` has not been compared in turns at full size.

## A light load

The first build also stretched the gap for each call, to 4.5 ms. So two calls in a round began a long gap. At 3,000 to 4,000 effects a second on crowded cores, a call's median wait for its round at a sink rose from 0.13 to 2.0 ms.
A node with so little work frees little by waiting, so only the longest gap grows now. That gives up some of the gain at a middling load, and should change nothing at the full rate.

| `real-fleet` at 25,000 a second on eight cores, in turns | rounds a second: authority; sinks | cores: authority; sinks | an effect's p50, ms | a certificate's p50; p90, ms |
|---|---|---|--:|---|
| no gap grows | 403; 383 | 1.39; 2.48 | 59 | 16.9; 34 |
| **the longest gap grows** | 235; 136 | 1.30; 2.45 | 55 | 17.6; 39 |
| the gap for each call is 4.5 ms too | 129; 132 | 1.18; 2.42 | 50 | 14.0; 28 |

Each row has about 50 certificates. The sinks' CPU hardly follows their rounds here, since the edges then get the cores and send more messages, we guess.

## Lone calls

Three runs of 60 effects and ten revokes a second switched the first build's changes off and on in turns. The medians are in ms. In the first run the edges, which did not change, also took 7% more CPU in the turns with the changes.

| | before | after |
|---|---|---|
| an effect | 5.0, 5.2, 5.1 | 5.8, 5.4, 5.0 |
| a certificate | 7.1, 6.9, 6.9 | 8.0, 7.3, 6.7 |

Even that load takes the six nodes 1.2 cores. A third is Go's scheduler, and two fifths of that is its monitor thread, which naps and wakes whenever any other thread is busy or in a system call.

## A second reading of the reads that an entry confirms

Such a read could be stale in two ways, and neither can happen. Its index could be too low, and so name an entry from before the read. But a Role begins with the whole log applied, and counts every later entry, changes of members included.
Or another leader's entry could fill that index, after Raft had dropped the proposal. But a change of term ends the Role before anything is applied.
Only spawns, rebinds and effects are gathered, and a revoke's reads still use heartbeats. The simulator does not reach this path. The independent check does, with its leaders paused and cut off.
