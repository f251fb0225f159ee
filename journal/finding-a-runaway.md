# Finding a runaway

## The problem

An operator could revoke only a root that they already knew. One carrier made 13,814 payments in 5 s, and no command or page compared it with the others.
A list of the busiest must answer in 100 ms among a million roots, and must add almost nothing to an effect.

## Options

Only the last was built. The others were judged by reading.

| option | verdict |
|---|---|
| Compare the ledger's counts at two moments | It is exact, but reads every root on the group's goroutine, and the ledger has no refusals |
| Keep counters of the heaviest keys at each partition's leader | Each call hashes its root and touches a cold table on the group's goroutine. A failover empties it, and a list asks up to 1,000 groups |
| **Keep a sample of the calls at each node's Sink API** | A call that is not kept costs one addition and one random number. One sample answers for roots, carriers, services, reasons and times, and a list asks each node once |

Each service has a reservoir for each 5 s. One reservoir for the node was the first plan, but a runaway with 10 payments a second beside 50,000 model calls would then be in it about once in ten seconds.

An external effect is counted when it settles, and not when it is admitted. Only the settlement's answer names the root that authorized it, and for a rebound carrier that is the root to revoke.
A node refuses a flooding root's calls before it verifies their tokens. Those that the sample keeps are verified then, so a forged token cannot put another carrier at the top.

## Measurements

`go test -bench . ./internal/server/traffic` ran on a crowded machine. Its summary is of the worst case, in which every sample is of another root.

| | noting a call, ns | a node's summary with 1, 12 and 1,000 services, ms |
|---|--:|--:|
| 6,144 samples for each 5 s, grouped by their ids | 23 | 36, 136, 183 |
| half as many, grouped by hashes that are made when a call is kept | 31, 31 | 15 to 19, 45 to 48, 81 |

We had expected the first summary to take under 10 ms. The two changes were not timed apart.

`rootfence top` was also run about once a second during two drills, on ten shared cores of a machine with a load average of 130 to 560.
The times are of the whole command. During the first drill, the program's start alone took 34 to 255 ms. Both drills were too late to prove anything about speed, so the goal of 100 ms is not yet shown.

| drill, once each | lists | ms | result |
|---|--:|--:|---|
| `small/real-fleet-suspensions` | 20 | 98 to 544 | Every node answered each time |
| `small/runaway-root` | 36 | 62 to 334 | The same. By refusals, the first root had 54,090 and the second 26. The drill had no violation, and failed for its lateness |

## What it does not see

It misses calls that an edge refuses, calls whose token fails, replays and declared reads. A node that restarts loses its sample.
