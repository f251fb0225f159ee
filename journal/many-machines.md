# On many machines

Every earlier run shared one kernel, one page cache and one clock. [bench/machines](../bench/machines/README.md) has the method.
The machines were AMD EPYC VMs on shared hosts. Their speeds vary by up to a factor of two, and packets went through
tunnels that used about one more core on each. Each figure is from one run. No run had a violation.

At c8f23b6 we took the machines as they came, and ran each test once. Their hosts took at most 0.2% of their time, against up to 45%
in the earlier runs. **So the gains since 163a877 mix better code with quieter machines**, and we did not separate the two.

| goal | at c8f23b6 |
|---|---|
| nothing lost, and no promise broken, in 28 real faults | met |
| serving within 10 s of a total power loss | met: 5.6 s, and 8.4 s when colocated |
| 1.5 s when one of three machines fails | met: 0.75 s |
| 1.5 s when it comes back | **missed** twice, by one external service: 2.3 and 2.5 s. The drill's stand-in was the cause; met at 0946f5f, where only that changed: 0.34 s |
| 80% of linear throughput | met: 115% from 12 to 48 machines, and 105% from 24 |
| a revoke's cost does not grow | **missed under load**: the median doubles at 48 machines, as an effect's does. Nearly idle, it grows by 12% from 12 to 48, and the p99 by 31% |
| certificate p99 of 100 ms | met at every size: 36, 42 and 59 ms |
| 1.5 s when a machine dies at peak | met: 0.52 s of silence, and 1.22 s for the slowest effect |

## Real faults

Three machines of 4 cores; 25,000 effects and 10 revokes a second for 500 s; 28 faults. Two clusters ran at once, one with a process for each
service and one colocated, which kept the machines 75 to 90% busy, and about 50% at c8f23b6. The nine runs audited 110 million rows and 44,100 certificates. Each
certificate was fetched again after the last power loss, and was the same bytes. Workers give up after five attempts, so 0.7 to 10% of
effects failed, in the outages. The drill probes the lease only in faults of its own, so not here.

The table has the longest silence of a service, in seconds. A total power loss includes one second with nothing running. The goals are 10 and 1.5.

| commit | cluster | all lose power, seven times | one machine fails | it comes back |
|---|---|---|--:|--:|
| 948413c | separate | 3.8, 6.7, **10.8, 11.7, 24.0**, 9.3, **12.3** | 0.73 | 0.50 |
| 948413c | colocated | 6.2, 7.9, **15.4** and then **21.1**, **13.2, 15.9, 12.9, 14.1** | 0.67 | **1.60** |
| 163a877 | separate | 2.8, 4.0, 4.8, 6.4, 4.8, 5.8, 5.5 | 0.76 | 0.97 |
| 163a877 | colocated | 3.4, 6.0, 6.8, **10.9**, 7.9, 8.5, **13.4** | 0.65 | **2.66** |
| 163a877 | colocated, with the machines to itself | 2.2, 4.0, 3.6, 5.2, 4.1, 4.9, 8.6 | 0.73 | 1.16 |
| c8f23b6 | separate | 2.4, 2.3, 3.1, 4.1, 5.6, 3.4, 4.5 | 0.75 | **2.48** |
| c8f23b6 | colocated | 3.3, 4.1, 4.3, 5.7, 7.7, 5.8, 8.4 | 0.71 | 0.34 |
| 0946f5f | separate | 2.2, 2.8, 3.4, 3.7, 4.8, 3.8, 3.3 | 0.75 | under 0.25 |
| 0946f5f | colocated | 3.3, 3.8, 4.0, 6.3, 8.0, 6.5, 7.6 | 0.75 | 0.34 |

At 163a877 the colocated cluster failed this drill when it shared its machines. Its run alone is another test, made to see whether the shortage of CPU
was the cause. **At c8f23b6 both clusters pass, but with CPU to spare**, so a busier host may still miss. Recovery still grows with the ledger.
Clock steps of 7 to 14 minutes caused no gap of their own. At c8f23b6 no node reported a damaged log or store.

The earlier runs did not record the directions of the one-way cuts, or how slow the disks were. Those since c8f23b6 are in the method, and may differ.

### Silence after a cut heals

We made one run of 125 s at c8f23b6 with extra logging, and sampled `ss -tino`. It had an 8 s cut of one machine, a 3.6 s cut of the generator's,
a total power loss, and six partitions of 5 s. A first try gave nothing, because the extra logging crashed the nodes.

**The stand-in sat in TCP's back-off.** `jobs` was silent for 2.4 s again after the 8 s cut. Its one connection to the upstream had
a retransmission timer of 6.5 s, and 400 KB of new calls queued behind it on a healthy network. The proxy never reuses a connection that has been quiet
for a second, and since 0946f5f the stand-in does not either. **That changed the test, and not the product.** The old connection stays open for its own calls.
[The transport's journal](peer-transport.md#back-off-on-the-other-connections) has the product's connections, of which the Go client's can still wait.

**After a partition of every machine from every other, the backlog is the likely cause. It is not fixed.** At c8f23b6 the separate cluster's `payments` had a leader
0.6 s after the heal, and was silent for 2.5 s. Its logs cannot prove why, but they speak against a connection: 12 of the 33 revokes made
in the first 3.4 s of the partition were acknowledged just after the election, and the rest only when effects resumed. In the six partitions:

- Every Raft and urgent link between nodes was dialled again within 0.76 s of the heal.
- The calls that had waited reached the new leader at once. In one, `payments` got 130,000 operations in 0.6 s, ten seconds' worth, and its queue was full at 32,768.
  A node holds a call for 2 s and a worker waits for 1 s, so some of that work has no caller any more.
- The separate cluster was silent for at most 0.9 s. The colocated `mail` was once silent for **2.4 s**, in the first partition after the power loss: two leaders in turn
  spent nearly 0.6 s in one step, and were deposed. Its `jobs` once had a second gap of 1.5 s. The logging stopped the process to take stacks, so these may be too long.

At 0946f5f the longest silence after that partition was 0.84 s, followed at once by another of 0.42 s, and 0.32 s when colocated. Nothing in the product had changed,
so the miss can recur. A cure must bound a step's work or drop calls whose workers have gone, which is no small change.

### A killed process keeps its page cache

That is why the one-machine drill never saw this. After a real loss of power, a sink replayed its log at 20% of a core: each root's
rows came from a cold disk, one block at a time. Commit 55f961c loads several roots at once. We also restarted both clusters from one saved set of disks, with no load and without that commit:

| page cache | seconds until the colocated node is ready |
|---|---|
| empty | 6.2 to 6.7; in a second try, 3.7 to 3.8 |
| empty, but the stores (760 MB) are read first, in 0.4 s | 3.3 to 4.0 |
| full | 3.2 to 3.4 |
| **empty, and each store reads its newest files in the background** | 2.6 to 3.0; in a second try, 3.1 to 3.2 |

The second tries have two machines, because the script lost step with the third. Our first version used `readahead(2)`, and was judged under load: 9 to 12 s with
it, and 6 to 13 s without. We nearly dropped the idea. The length of the log to replay differs at each power loss, and only saved disks made runs comparable.

## Scale

`workloads/fleet.json` and its half and quarter, on machines of 8 cores with one authority node and four or five sinks each. A service has sinks in
proportion to its load. Each generator skews its own roots, so the busiest root has about 0.6% of the largest fleet's traffic, not 7%.

### At c8f23b6

| machines | 12 | 24 | 48 |
|---|--:|--:|--:|
| effects/s, none failed | 375,259 | 750,236 | 1,500,216 |
| CPU for each, µs | 45.3 | 49.9 | 53.8 |
| live p50 / p99, ms | 6.5 / 20 | 6.3 / 22 | 12.5 / 33 |
| certificate p50 / p99 of 5,004, ms | 15 / 36 | 16 / 42 | 34 / 59 |
| the same when nearly idle, of 1,500 | 11.3 / 15.4 | 11.7 / 17.0 | 12.7 / 20.2 |
| effects/s in a closed loop | 913,737 | 2,016,409 | 4,217,064 |
| effects that failed in that overload | 1.2% | 1.0% | 0.9% |
| certificate p50 / p99 in that overload, ms | 98 / 257 | 104 / 396 | 61 / 405 |

The closed loop left the machines only 37 to 47% busy on average. It is better than linear, probably because the smallest fleet's rarer services have one partition each.
The medians still double at 48 machines, on hosts that took no time, so slow hosts are not the cause.

In one more run at 48, we destroyed the machine that led the control group, a shard and two partitions. The partitions were silent for 0.46 and 0.52 s.
No effect failed, the slowest took 1.22 s, and the slowest certificate 0.67 s. The certificate p99 was 72 ms; for the worst generator's 313 alone, it was 237 ms.

### At 163a877

| machines | 12 | 24 | 48 |
|---|--:|--:|--:|
| roots; sink processes | 100,000; 51 | 200,000; 102 | 400,000; 204 |
| effects/s, none failed | 375,250 | 750,217 | 1,500,088 |
| CPU for each, µs | 56.6 | 58.7 | 63.8 |
| live p50 / p99, ms | 9.9 / 86 | 10.7 / 52 | 19.2 / 80 |
| certificate p50 / p99 of 5,004, ms | 29 / **127** | 30 / **109** | 57 / **139** |
| the same when nearly idle, of 1,500 | 19 / 56 | 21 / 42 | 20 / 51 |
| effects/s in a closed loop | 616,252 | 1,736,759 | 3,114,130 |
| effects that failed in that overload | 2.0% | 0.7% | 0.8% |

| goal | result |
|---|---|
| 80% of linear throughput | met: 90% from 24 to 48 machines. The smallest fleet is below the line; its rarer services have one partition each |
| a revoke's cost does not grow | met when nearly idle. Under load the median doubles at 48 machines, as an effect's does |
| certificate p99 of 100 ms | **missed** at every size |
| 1.5 s when a machine dies at peak | met. It led the control group, a shard and two partitions. They were silent for 0.59 and 0.65 s, no effect failed, the slowest took 1.44 s, and the slowest certificate 0.73 s. That run's certificate p99 was 207 ms |

In that last run the audit took 100 s longer, which is how long it retries a replay that it has addressed to a dead node.

**We chose the machines.** After the first run at full size we replaced the 15 that had lost 8% or more of their time to their hosts, and after the next swapped three more. Those runs were:

| commit | machines | most time lost by one | certificate p50 / p99, ms | failed effects |
|---|---|--:|--:|--:|
| 2ee3bba | 12, as they came | 45% | 50 / 328 | 0.014% |
| ec67edf | 48, as they came | 33% | 63 / 483 | 0.15% |
| 436f39d | 48, after the first replacement | 16% | 53 / 115 | none |

A revoke waits for twelve partitions, so its tail is that of the slowest leader, and nothing moves a leadership off a machine that is slow but alive.
We did not find why the medians double at 48 machines. The machines were about half idle; TCP's median round trip was 1.5, 2.9 and 6.7 ms, but
4.9 ms on the idle large fleet too.

## What would limit 1,000 nodes

The largest run had 252. These come from the code, and were not measured beyond that.

| limit | why |
|---|---|
| Slow leaders | More machines make a slow one certain. A leader hands over only for a slow disk |
| Clients times partitions | Each client has a stream to each partition, so batches shrink as the fleet grows. An effect cost 19% more CPU at 48 machines than at 12, and 13% at 163a877 |
| The map | It is 44 KB of JSON here, and is sent whole: to every node at each change, and to a client every 50 ms for each node that it doubts |
| The control group | Every node asks its leader every 2 s, and refuses API keys after 10 s without an answer. `status` asks every node |
| Fixed partitions | A service has at most 256, chosen when it is made. One root's effects at one service stay in one partition |
| Idle work | At a hundredth of the load, the 252 processes still used 25 cores, and 35 at 163a877 |
