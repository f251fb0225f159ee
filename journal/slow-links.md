# A leader with slow links hands over, and timeouts follow the round trips

## The problem

Handover watched only the disk. With 300 ms more on one machine's links, its leaders kept leading, the median revoke took 1.2 s, and `status` was healthy.
With 400 ms between all nodes no leader lasted, since a leader had 400 ms to hear from a majority.

## Telling a slow link from a busy machine

| way to measure | for | against |
|---|---|---|
| the kernel's round trip and retransmissions | no wait for a processor is in it | it ends at the first proxy or sidecar, and differs between systems |
| the time until an append is acknowledged | no new frame | it includes the disk, and followers learn nothing of each other, so nobody knows who would lead better |
| **pings beside Raft's messages** | they meet the same stalls after a lost packet, and measure every pair | they include waits for a processor |

Only the third was built. These rules keep it still on a crowded machine:

- **Each node measures how late its own timer fires.** Three times the worst of the last second, at both ends, is taken off a sample. With that factor at 0, the test of a leader that runs five times a second loses its leader.
- **One ping is under way at a time,** so a stall of any length is one sample, and 6 of the last 16 must be slow.
- **The comparison is uneven.** A replica takes the least that is proven of its own links, and nearly the worst that was seen of the other member's. So links that all slow down at once move nobody.
- **A replica stands back for 10 s after it has recovered, and twice as long after each relapse.** In a test, a link that was slow for 5 s in every 30 moved the leadership at most five times in six minutes.

Being *remote* is a bit of its own in a replica's health. The bit for an unfit member would have let a few false verdicts leave a stalled disk with no successor.

`status` names a link only if it is much slower than its own best of the last 12 to 24 hours. Otherwise a far region would be a problem for ever. The price is that a link which was slow from a node's start is not named by that node.

## Timeouts

Raft's lease is a fixed number of ticks. A longer one for everybody would slow every failover, and longer ticks would space out the heartbeats. So a far leader passes only some ticks on to raft, and sends plain heartbeats at the others.
A follower waits one more round trip, and another for each member before it. A call gets four more. On one site all of these are nearly zero.

## Figures

Three machines as processes, behind a relay that delays each connection, at 300 effects and 10 revokes a second, on a shared machine. Times are in ms, from 5 s after the fault began, or 3 s before the change.
Runs with a star had 8 cores of their own.

| one machine's links | before: effect p99; acknowledgement p50 | after | last slow call began at |
|---|---|---|--:|
| calm* | | 10; 7.1 and 7.6 | |
| 300 ms slower* | 842; 1,232 | 12; 7.0, and 9; 6.6 | 3.5 and 3.3 s |
| 300 ms slower | | 199; 8.5 | the machine's noise hid it |
| 100 ms slower* | 245; 214 | 14; 9.8 | 9.1 s |
| 100 ms slower | | 837; 324, and one leader of three stayed | |
| 1% of writes held for 200 ms | 228; 7.3 | 14; 9.0, and only one leader of three moved | 8.3 s |
| 5% | 512; 50 | 22; 15, with some revokes at 461 | 15.4 s |

The figures before the change had no cores of their own. A crowded machine hides a small delay, as it is meant to. A lightly used link that loses few packets is found late or never, since few pings meet a stall.

With 400 ms between all nodes, every call failed before. Now none does: an effect takes 806 ms at the median, and the slowest revoke after a machine is killed takes 2.5 s.
At 150 ms the slowest effect after a kill went from 1,507 to 1,022 ms.

In a drill at 3,000 effects a second, with 300 ms on the links of two leaders' nodes, the median acknowledgement was 15 ms before, 1.2 s for three seconds, and 35 ms in the fifth.
16 of 54,511 effects failed, since the drill gives an attempt one second, and its JSON callers took four more seconds to work off their queue. That run's generator was late. `workloads/failover-slow-link.json` repeats it at full size.

## Limits

- A dial has 1.5 s for three round trips, so nodes that are 500 ms apart never connect.
- Pings begin at cluster version 6.
- A node sends ten pings a second to each member of its groups. We did not measure that on a wide cluster.

## A second reading

A drill at 3,000 effects a second ran for 55 s on four crowded cores, with all links through the drill's proxy and no fault but 1 ms of delay in its last second.
The median effect took 331 ms in the worst window, and 138 of 165,387 failed. No replica stood back, and no leader changed.

Timeouts follow the longest round trip, so one far or slow member lengthens every failover of its groups. Five replicas would not need to wait for it. We found that by reading, and left it.
