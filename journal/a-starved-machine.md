# Leaders leave a starved machine

## The problem

On twelve servers, one machine's host withheld 3.5 of its 8 cores. It kept its leaderships, and 49 of the slowest 50 revokes went through it.
Leaders left slow links and stalled disks, but the rule for links took waits for a processor off on purpose, so that a crowded machine would move no leader.
Both must hold: `real-fleet` runs all nodes side by side on a nearly full machine, and allows no change of leader.

## What to measure

| measure | for | against |
|---|---|---|
| the latency of commits | it is what callers feel | a node that has handed over has none, so it cannot show that it has recovered |
| how late the node's turns come, plus its log's writes (a prototype) | it is portable, and sees a slow disk too | it includes the node's own queues and collections, which are longest at a busy leader. It needed a rule against handing over twice, and took a clock that jumps for starvation |
| stolen time, pressure or `schedstat` | no extra thread | each sees only some of a hypervisor, a quota and a stopped process. The last two grow with the node's own threads |
| **how late a sleeping thread runs in the kernel** | it is the same for a leader and a follower on one machine | Linux only, and 50 wake-ups a second |

Go cannot read a clock before its own scheduler has run. But reading a periodic `timerfd` returns the number of periods up to the moment at which the thread runs, which gives the wait to 20 µs.
We chose this by reasoning, and did not run the prototype beside it. The other two ways were not built.

The prototype took the third quartile of its samples. We take means of half a second, since a quota's one wait of 80 ms in each period would vanish in a quartile.
The comparison is uneven, as for links: a node's third best period of eight against the others' third worst. It must be twice theirs plus 1 ms, for a majority.
A preferred zone adds a third of the round trip to the other member, since a call waits for a processor about three times.

## One mechanism

Links, starvation, a flaw and a stalled disk now all make a replica stand back, with one timer that doubles at each relapse.
The disk had its own rule with no memory. In a scripted test a disk that stalls for 2 s in every 10 moved the leadership 40 times in 200 s, and now does so at most 10 times.

## What the prototypes had shown

One host was stopped for 6 ms of every 10, with the data in memory.

| certificate p99, ms | calm | starved |
|---|--:|--:|
| no handover | 7.5 | 16.9 |
| the slow machine hands over | 5.5 | 16.3 |
| and is never the prompt follower | 7.5 | 17.7 |
| and clients follow the handover | 9.5 | 9.6 |

So the handover alone gains nothing. A former leader passes calls on, and only the answers to batched calls name its successor, so an operator's client stayed with it.
A client now asks all of a shard's members when one of them names another leader. We left out the rule for the prompt follower, since a late follower already loses that place.

## Figures

These are single runs of `real-fleet`'s mix on 8 cores, with the data in memory, while other work ran on the machine's other cores. One host's authority node, sink node and edge were stopped for 8 ms of every 10.

| certificate p50; p90; p99, ms | calm | the first 8 s | the next 10 s | changes of leader |
|---|---|---|---|--:|
| 2,500 effects a second, without the measure | 7.4; 10.7; 15.6 | 18.6; 44.5; 64.6 | 20.5; 45.0; 67.4 | 0 |
| with it | 7.7; 10.8; 17.5 | 9.4; 33.2; 45.1 | 6.9; 9.2; 17.6 | 3 |
| a later commit, with the wait for the view | 4.2; 5.3; 7.6 | 5.2; 20.1; 28.1 | 5.0; 6.8; 9.3 | 3 |
| 10,000 a second, which filled the cores | 20.8; 42.9; 92.8 | 20.4; 55.6; 131 | 17.0; 28.0; 40.0 | 2 |

The leaders left after about 3 s. On the full cores one node needed 4 s more, probably because the others were waiting too.
On cores that builds and tests were crowding, `workloads/small/failover-starved.json` failed no effect and moved the leaders away and back. Its certificate p99 was 27 ms before the fault, 108 during it and 136 after it, so that run shows nothing about speed.

No leader moved with all hosts stopped for 6 ms of every 10, or in three runs of 45 s that nearly filled 8 cores. An idle cluster on the crowded cores found no node starved in eight minutes.
With all nodes on one core beside four busy loops, leaders still change, which is a known issue: that run had 11 changes, of which one was a handover.
We have not run this at full size.

## The successor had no view

The second run had 64 refusals with `STALE_VIEW` that the first had not. A sink's new leader refuses effects until its first renewal, so every planned move had always failed the calls of one round trip.
SDKs hide that, but an API's own client behind a proxy does not retry. New work now waits for up to 250 ms after a handover, and the third run had no refusal. In the simulator 83 of 100 payments got through a handover before, and now all do.

We did not pass the old leader's view on, since its age is by another machine's clock. Fences do not wait, because the view may need them.

## Limits

- The starved host's edge keeps its callers. Live p99 went from 9 ms to about 32 in the third run, and stayed there.
- A node that is short of processors only inside Go's scheduler, as with a small `GOMAXPROCS`, does not count as starved.
- If two of three members are starved, no leader moves.
- Under a quota, a node that fits once it has handed over looks well, and comes back. Only the doubling wait limits that.
- A host that is stopped for 6 ms of every 10 waits about 1.5 ms, which is barely over the margin.
