# A leader whose process has ended is not waited for

## The problem

A killed leader cost as much as a paused one: its followers waited 450 to 625 ms of silence. Yet the kernel closes a dead process's connections at once, so the floor is that of a clean stop, about 30 ms.

Small drills that cut off a whole host also failed a few effects, and [nobody had found out why](a-record-through-edges.md).

## What changed

**The transport dials again as soon as a connection ends.** If the port refuses, and no connection from that node is left, it reports the node as stopped. The second condition means that every frame which the node sent
has been delivered. Without it, a refusal could overtake the last answers of a clean stop, and turn them into `OUTCOME_UNKNOWN`. Behind a `peerProxy`, a 502 counts as the refusal.

Followers of that node then forget it, and campaign 20 ms apart. Calls that it had end at once. A wrong report is harmless: a pre-vote fails unless a majority has lost the leader too.
The simulator delivers these reports up to a second late, when the node may run again.

Feeds and clients needed no change. A broken connection already sent a call to another member, which holds it until there is a leader.

**An edge that is cut off with its machine is no longer ready.** It was ready while *any* node gave it the map, and the nodes of its own machine always did.
So the balancer kept a third of the callers there, and an effect failed when all five of its attempts went that way. Now a node must name a leader of one of its own groups, or most nodes must answer.
The second rule keeps every edge from being dropped when a group is down for all of them.

**A client gives a silent former leader no grace.** It waited 75 ms for answers after it had learnt of a new leader, which helps only in a handover. We did not measure this by itself.

## Figures

All are from a shared machine. The drills are the small real fleet through edges, at 3,000 effects and 80 revokes a second, on 8 cores. `workloads/failover-killed.json` and `failover-silent.json` have the same faults at full size.

Each run is the slowest certificate in ms, with the failed effects of 42,298 in brackets. The machine's load average was 100 to 750 in most runs. A run is *crowded* if its generator was late or its median effect took over 100 ms.

| fault | before | after |
|---|---|---|
| two leaders' processes are killed | 695 (0) | 53 (0), 85 (0), 143 (0) |
| the same, crowded | 3,430 (388) | over 1,280 (1), 909 (6) |
| a host is paused | 613 (0) | crowded: 742 (0) |
| a host is cut off, and its edge is unready after 2 s | 778 (7), 773 (6) | 780 (0), 813 (2); crowded: 1,680 (9), 6,420 (9,590) |
| the same, after 1 s | | 674 (1); crowded: 3,000 (454) |

Five more runs gave no result within their 100 s. So these runs do not show that a host can be cut off with no failed effect, and that needs a quiet machine.

With the limit at 2 s, effects still failed at the stranded edge's proxy. It refuses a retry at once while the first call waits, so five attempts were spent in 2.5 s. Hence the limit of 1 s, which applies only once a stranded node has answered.
The one failure after that was `IN_PROGRESS`, which we take for a permit that the lost edge held.

Without edges, at 1,000 effects a second and on shared cores, a whole machine was killed and paused six times each:

| slowest acknowledgement, ms | before | after |
|---|---|---|
| killed | 610 to 643 | 42, 74, 145, 332, 364 and 407, while clean stops took up to 442 |
| paused | 588 to 687 | 560 to 658 |

## What went wrong on the way

- The first test took 110 to 120 ms where the election took 20. A route that had been quiet for a second asked for its leader only every 100 ms. A stop now counts as the start of an election.
- A member that had not heard its leader for half a second named none, even while a detour reached it. The test of detours caught that.

## Not done

- **A shorter wait for a silent leader.** A follower could campaign as soon as it refuses a candidate with a shorter log, which would save 100 ms in about half of those elections. But a leader that stalls for 450 to 550 ms now survives in that half, and a crowded machine would lose more leaders.
- **A large process** closes its sockets only after the kernel has freed its memory. We did not measure that time.
- **An edge that is cut off** is unready after 1 to 2.5 s, and not in an election's time. Its callers' retries must outlast that and the balancer's own checks.

## A second reading

**A wrong report was not harmless to calls.** If a firewall or a proxy rejects one link, every dial reports the leader as stopped. Each report ended the calls that were going around that link.
On real processes, with a proxy that answered 502 for one pair of nodes, 140 of 6,038 commits ended as `OUTCOME_UNKNOWN`, counted from 3 s after the cut. A node that answers by a detour is no longer taken for stopped, and none of 6,012 did.

**No read or lease relied on the election's timeout.** A read waits for a majority, and a view's lease counts from its question. A new test elects a successor while the old leader still thinks that it leads, and that leader answers no read.

**A spare node counted as stranded,** since it names no leader of its own. Its answer halved a busy edge's patience. It no longer counts.
All edges still turn unready together if most nodes are down and no group has a leader, since an edge cannot tell that from being cut off.

These are the files in `workloads/small`, before those fixes, on 8 cores of a shared machine whose load average was 100 to 450. Each run had 55,504 effects, and none broke a promise.

| file | slowest acknowledgement, ms | failed effects | the generator's lateness at p99, ms |
|---|--:|--:|--:|
| `failover-killed` | 292 | 0 | 7.9 |
| `failover-silent` | 2,430 | 230 | 2.4 |
| the same | 1,010 | 2 | 31 |
| the same | 588 | 0 | 1.8 |
| `failover-slow-link` | 1,700 | 0 | 16 |

In the run with 230 failures, both failovers took under 700 ms. Six seconds into the cut, one log's leader became 97% busy and refused effects for six seconds. We did not find out why.
The two later runs were made to profile that, and it did not come back.

A script of clean stops ended 4 of 73,176, none of 54,182 and 9 of 8,223 calls as `OUTCOME_UNKNOWN`. Beside the last two runs, 0.5.0 ended none so. The rules for finishing a handover were the same in both, and the script with 350 ms syncs still passes.
A leader whose disk had stalled gave its requests only 50 ms, even if its successor's had stalled too. A test with one stall of all disks gave the same error, so the leader now hurries only to a fit successor.
Two more runs then ended none of 31,472 calls so. That is too few to show that this was the cause.
