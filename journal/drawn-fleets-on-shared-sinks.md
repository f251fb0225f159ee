# Drawn fleets on shared sinks

The goal is that no effect fails on any untuned workload, on one 32-core machine. **It is not met**, and no draw here met its limits for the tails.
These are the first runs of the draws with shared sink processes. None found a violation, but two never reached their audit.

## Method

Runs are cut to about 30 s, with 20 s of storm at the file's rate, and at most 100,000 dead roots. The generator shares the machine.
Each row is one run, and times are in ms. "Wait" is how many cores, on average, waited for the host. Above about 2, a run says more about the host than about the product.
The first run on a fresh machine is slower. Touching its memory beforehand did not lower the wait.

## How many partitions

At eae209d, which capped an entry at 512 spawns and could touch up to 16 GiB in each sink. Both hurt both columns. A cell has the failed effects, the CPU in µs, and the certificates' net p99.

| draw | wait | 1 partition | 3 partitions |
|---|--:|---|---|
| 61001 | 9 | 1,410,428; 159; 4,860 | 291,268; 133; 3,600 |
| 62005 | 2.2 | 509,026; 126; 1,380 | 516,914; 128; 1,590 |
| 61002 | 2.2 | 405,017; 116; 702 | 238,806; 118; 898 |
| 62004 | 0.9 | 139,376; 106; 2,480 | 0; 116; 2,790 |

With one, the busiest leader was awake for 76 to 90% of its worst 5 s. So **the default stays 3**, although one is cheaper in the storm.
One partition for atomic services alone was tried once each way, on 20 cores of a busy machine, at 120,000 effects a second. The storm took 40.2 µs against 42.7.
A draw with a skew of 1.4 and 9,717 revokes at once failed 141,312 effects against 611. Both of its runs were overloaded, so that proves little. But no failed effect comes before CPU, and `four-times` would give one partition 190,000 effects a second.

**A lone service gets 6.** `one-service-external` offers 300,000 effects a second. It ran for 18 s with 30 to 60 carriers a root, at ab23a4a, alternately:

| partitions | failed | certificate p99 | live p99 | leader busy | CPU µs |
|---|---|---|---|---|---|
| 3 | 903,382; 0; 0 | 195; 56; 40 | unbounded; 94; 109 | 86; 80; 76% | 53; 40; 37 |
| 6 | 0; 0; 0 | 32; 32; 31 | 80; 84; 61 | 54; 53; 51% | 44; 43; 42 |

The very first run had 4 cores of wait, and the others under half of one. A calm run with 3 at ae406ab failed 110,284 effects, with leaders 95% busy and ten cores idle.
The goals for one service, 400,000 external and 800,000 atomic effects a second, were not tried.

## Many clients

| workload | commit | wait | failed | CPU µs | certificate net p99 | live p99 |
|---|---|--:|--:|--:|--:|--:|
| `many-clients`, 100 carriers a root | ab23a4a | 0 | 3,239,713 | 670 | 13,500 | unbounded |
| 71001, 1,710 clients | ae406ab | 2.9 | stopped after 150 s | | | |
| 71002, 795 clients | ab23a4a | 0 | stopped after 125 s, with 144,218 confirmed | | | |
| 71003, 38 clients | ab23a4a | 0.1 | 0 | 124 | 160 | 225 |

In `many-clients`, 17.6 million attempts ended with "the node fell silent", though no node was down. A client on a crowded machine hears nothing for 200 ms.
It then gives up its calls and sends them again through a follower, which crowds the machine more.

**So a node may now be silent for four times its answers' recent delay as well**, which is at most 1 s in all. A prompt node that stops is suspected as soon as before. A crowded one that stops is noticed up to 0.8 s later.
This is `many-clients` with 30 carriers a root, on top of 1be5dc4's longer linger:

| | seconds | failed | live p99 | "fell silent" |
|---|--:|---|---|---|
| before, as the machine's first run | 15 | 892,512 | unbounded | 6.8 million |
| after | 15 | 0 | 874 | 12,425 |
| before, alternately with the next row | 11 | 347,961; 137,922; 82,160 | unbounded | 3.6; 2.4; 2.0 million |
| after, beginning with the machine's first run | 11 | 4; 0; 0 | 4,150; 1,690; 1,490 | 91,098; 76,317; 70,425 |

The wait was at most 2 cores. The draws with many clients were not run again.

The machine is still nearly full: the sinks take 11 to 13 cores, and the generator 13 to 15. What remains is the cost of a message.

## An overload's first moments

A test on a fake clock offers a stream three times what its partition can apply. The first effects waited 316 ms, because the queue counted as overloaded only once its head had waited 100 ms.
That patience is for a stalled disk, after which a queue shrinks. One that grows through two sweeps while it is served now gets 50 ms, and the longest wait is 180 ms. This change alone was not timed on real processes.

## The other runs

| workload | commit | wait | failed | CPU µs | acknowledgement p99 | certificate net p99 | live p99 |
|---|---|--:|--:|--:|--:|--:|--:|
| `storm` | ae406ab | 2.0 | 0 | 60 | 24 | 30 | 24 |
| 62004 | ae406ab | 10 | 72,389 | 102 | 3,120 | 4,060 | unbounded |
| `overload-two-services` | ae406ab | 10 | 477,127 | 32 | 1,470 | 1,850 | unbounded |
| The storm at 2%, for 20 s | ab23a4a | 0.1 | 0 | 2.3 cores | 7.8 | 11 | 6.8 |
| 61002 | with the partitions and the patience above | 0.3 | 188,087 | 120 | 516 | 547 | unbounded |
| `overload-two-services`, 50 carriers a root | with all three changes | 0.2 | 0 | 23 | 60 | 68 | 138 |

- **61002 fails only in its spawns**, of which it makes 75,000 a second. They pile up in the client, while the shards are 60% busy and five cores are idle. The cause is not known.
- **62004's waits rise to seconds at its 6,420 revokes at once**, which bring about 216,000 rebinds.
- **`overload-two-services` is hardly an overload now.** It offers 750,000 effects a second, and the best 3 s confirmed 758,000. Refusals took 210 ms at p99. It needs a higher rate.

## Wrong guesses

We expected slow upstreams to reach the fixed bounds on permits and on effects under way, and the fair queue to hold back a busy root. Neither led the refusals of any run.
The client's bound on calls did, but only where something behind it was full.
