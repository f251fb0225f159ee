# Admission at an edge

## The problem

A little past its capacity, `real-fleet` failed a third of its effects and [stayed so](where-the-time-goes-after-the-three-tiers.md#inside-a-collapse).
Callers with one call under way ran out of connections, timed out, hung up and shook hands again, and their retries doubled the load. The edge had a mechanism for each earlier overload, and none ended this one.

**With the generator apart, the cluster now confirms more than its calm capacity in peaks of two and four times that. It misses the goal of recovery in 3 s, a badly starved edge can still collapse, and in the deepest peaks HTTP callers are still nearly shut out.**
[The architecture](../docs/development/architecture.md#admission) has the design.

All runs here were on eight cores of a host whose speed varied two- to threefold within minutes, so trust only large differences. They had `real-fleet`'s mix, 4,000 roots and about 1,400 thin callers.
*Apart* means `--generator-cores`, and the number is the product's cores. Nothing ran at full size. Rates are thousands of effects a second.

## The prototypes

An earlier study patched 87737a38, on four cores that carried about 16.5. It gave each leader a credit that aimed at answers 150 ms old, refused the rest unread, and started handshakes in waves.

| case | goodput before | with the patches | certificate p99 before, ms | with the patches |
|---|--:|--:|--:|--:|
| 1.5 times capacity | 15 to 16 | 19 | 175 to 232 | 107 |
| twice | 8 to 17 | 14 | 131 to 379 | 137 |
| four times | 18 to 21 | 12 | 155 to 301 | 159 |
| a mass reconnection at 80% | 7 to 12 | 13 | 83 to 116 | 61 |

It ended the deep collapses, and often failed more effects than before. Credit alone livelocked, a longer beat gained nothing, and slow upstreams passed for overload until nodes reported their own delay.

## What was tried

The first four rows offered 24 for 9 s on four cores apart, where 9 already took 100 to 200 ms.

| design | goodput in the peak | effects failed, of 293,435 |
|---|--:|--:|
| before this change | 6 to 31, with the HTTP callers shut out | 28,345 |
| one limit for the edge, lowered by late leaders and by sockets that wait 200 ms; 125 handshakes a second while it holds | 3 to 6 | 149,333 |
| and lots that are drawn before a call is read | 3 to 5 | 173,786 |
| sockets lower no limit, but frames that waited 600 ms are refused; handshakes slow only in a backlog | 4 to 8, on a stolen host | 92,012 |
| **and handshakes follow the sockets' wait from 4 ms** | **17 to 20** | **29,127** |

These guesses were wrong.

- **We took the leaders for the bottleneck.** On shared cores the nodes answered in 15 to 30 ms throughout, while an edge's threads ran a tenth of the time and waited for the rest. The leaders' limit came into force in only a few runs.
- **A limit cannot cure the edge's own backlog.** A frame costs about a quarter as much to refuse as to serve, and the drill's workers try five times. So each cut added to the load, and the limit fell to its floor.
- **Short queues are not cheap.** With sockets 400 ms behind, the same four cores confirmed twice as much as at 100 ms, since one read takes several calls and the nodes' rounds are fuller.
  So we dropped a second, lower aim for an edge that was already limited. It had kept the limit near its floor for 8 s after a stall.
- **An edge should keep its niceness.** Without it, a quiet host's certificates took 122 and 595 ms at p99 in two peaks, against 51 and 97, and more effects failed. A beat of 32 ms gained nothing.
- **A fixed least rate of handshakes is too much for a starved edge.** It now follows the processor time that the edge gets.
- **Connections that had made few calls bypassed everything,** since their own goroutines read them. At the start of a peak thousands ran at once, and one loop made no pass for 25 s.
  A connection is now lent from its start. In the first two seconds of that peak, the edges then confirmed 11,000 to 13,000 calls a second, against about 1,400 and 100.

One threshold for old frames made a loop swing between serving all and refusing all, so the chance now falls evenly. At 75 on three cores that failed 196,152 effects against 269,402, and at 40 it failed 204,914 against 167,971.

## Each rule by itself

One run each offered 30 for 10 s on three cores apart, with one rule switched off.

| | goodput in the peak's last 6 s | effects failed, of 356,764 |
|---|--:|--:|
| all rules | 16 to 34 | 47,057 |
| handshakes do not give way | 0 to 0.7, and none afterwards | 276,901 |
| calls from a pool's queue are not refused | 14 to 29 | 40,845 |
| old frames are not refused | 11 to 24 | 26,403 |

**Only the handshakes' rule shows a clear gain here.** Without the rule for old frames fewer effects failed, but more timed out, and the backlog lasted about a second longer. The door's older bound on crowds then did the refusing.
The gathering of refusals and the edge's own limit were not measured by themselves. Only their tests show what they do.

The rule for queues can free a pool only if a refusal comes back within the few milliseconds that its call has left, and a starved edge is slower than that.
[experiments/hastycallers](../experiments/hastycallers) has an idle server that stalls once, where [a pool never recovered by itself](edges-in-overload.md#stuck-pools). With this rule it recovered within a second in all six runs, at 2,200 to 6,600 calls a second. The detector before it took 1 to 4 s.

## Against the goals

Three cores apart carried 9 to 15 with no failure, depending on the host.

| workload | offered | goodput | certificate p99 before and in the peak, ms | leaders changed | normal after |
|---|--:|--:|--:|--:|--:|
| `peak-twice` | 30 | 12 to 36, mean 19 | 82; 112 | 0 | over 7 s |
| `peak-four-times` | 60 | 13 to 36, mean 23 | 45; 131 | 0 | over 9 s |

Each ran once, a few small changes before the last build. In the second, the proxied service accepted 7% of its effects, which the drill calls too little to prove anything, and the generator fell behind with its retries.

With the generator on the same eight cores, as `real-fleet` runs, 44 were offered for 12 s:

| | goodput in the peak | effects failed, of 593,228 |
|---|--:|--:|
| before this change | 13 to 28 | 77,909, and it did not recover |
| five builds on the way | 33 to 51; 27 to 50; 33 to 48; 13 to 33; 13 to 37 | 321; 1,305; 1,584; **44,256; 38,071** |
| the last build | 35 to 54, and normal 2 s after the peak | 230 |

In both bad runs the generator took the edges' cores and was up to 2 s late, frames timed out, and the cluster had not recovered 5 s after the peak. **So a shared machine can still fall into a poor state,** and one run of the last build does not rule that out.

`reconnection` failed 0, 0 and 4 of 144,896 effects, and its 10,000 callers were back in 3.3, 3.8 and 8.9 s. The generator was 1.8 s late in the third run. Before this change one run failed none, and took 3.7 s.
A build that refused a pool for twice as long each time that it stuck again failed 0 to 35 in five runs, since refusals use up attempts faster than waits do. That doubling is gone.
A killed host, at 14 on eight shared cores, failed no effect in one run.

Of the open cases, `edge-keeps-stale-calls` was right in three runs of three. `proxied-callers-stay-shut-out`, whose edges get about a tenth of a core each, was right in one of three.
`overload-moves-leaders` was right in its one run, with two changes of leader. The two cases that need 12 and 32 cores were not run.

## What stands in the way

- **Recovery.** An attempt takes up to a second and a worker makes five, for a spawn and again for its effect. So retries arrive for several seconds after a peak. The pools of HTTP callers then need their connections back, at 100 to 200 handshakes a second on such an edge.
- **HTTP callers in deep peaks.** Their pools stay stuck, for the reason above. In runs where they kept more of their connections, goodput was about half, probably because refusing them took the edge's time.
- **The SDKs are told nothing new.** Their budgets already hold retries to a tenth of their answers. To hold first attempts back too would let one overloaded service stop a process's calls to the others, and no workload would show the gain, since the drill's callers do not use those budgets.
- **Nodes do not report their own delay.** A slow answer at an external service counts for nothing until the node sheds it, at 250 ms. That is only 50 ms later than a report would tell.
- **The general path keeps its own bounds:** the client's backlog, the proxies' window and the door's probe for crowds. It gives no verdicts and knows no socket's wait, and nodes and other systems have nothing else.
  So the code grew by about 500 lines, although the states of shedding, the guests and the table of stuck addresses are gone.
