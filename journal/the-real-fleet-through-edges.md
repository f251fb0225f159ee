# The real fleet through edges

## The problem

`real-fleet` asks for 150,000 effects a second from 10,000 callers, on one machine with its generator. Without edges it ran on time at 25,000, and failed effects at 60,000.
Edges, frames, the hot JSON path, the new Go client and shared logs were each measured on eight shared cores. This entry has what they did together on a quiet virtual machine of 32 cores.
**They do not reach that rate.** Times are in ms, and CPU in µs for an effect, over all nodes and edges. No run here broke a promise.

## The generator

A thin caller had a goroutine that read. Now one goroutine reads about 1,000 sockets through epoll, and a sender writes with a raw system call.
Senders still write for themselves, since a queue in front of the readers would hide lateness from its measure. A reader sleeps between passes, and that wait counts against the product.

An effect costs the generator 70 to 85 µs at 60,000 to 70,000 a second. It was about 115 at 40,000 to 50,000, but the protocol and the rate changed too, so that is not the readers' gain alone.
A write takes 10 µs, with loopback's delivery, and a read 3. Thin callers no longer speak gRPC, so the drill of commit 369302ab is the one for a cluster without edges.

## Idle threads were the largest waste

Each process had a thread for every core. We expected huge pages or a timer slack to matter most, as they had for the nodes.
These are 12 s cuts at 70,000 a second with 8,000 roots and no archive, two runs each. A † marks a run in which the host kept the machine waiting for over 5 core-seconds.

| each change by itself | CPU | one edge, cores | certificate p99 | live p99 | failed effects |
|---|--:|--:|--:|--:|--:|
| none | 523†, 272 | 2.9, 3.1 | 105, 57 | unbounded, 1,610 | 114,097, 1,096 |
| **four threads for an edge** | 241†, 244 | 2.3, 2.3 | 56, 43 | 285, 132 | 0, 0 |
| huge pages for the edges and the generator | 509†, 267 | 2.8, 2.9 | 138, 46 | unbounded, 237 | 96,009, 0 |
| a timer slack of 200 µs for the edges | 337†, 277 | 3.2, 3.0 | 67, 51 | unbounded, 2,980 | 50,295, 3,802 |
| edges at the nodes' priority | 274, 275 | 3.1, 3.1 | 63, 65 | 233, 217 | 0, 0 |
| six threads for a node, and two for an upstream | 268, 270 | 3.2, 3.2 | 54, 48 | 233, 163 | 0, 0 |
| `GOGC=800` for the edges | 263, 264 | 2.8, 2.8 | 49, 43 | 439, 325 | 0, 0 |
| *together:* all those threads, ten for the generator, huge pages and `GOGC` | 246, 245 | 2.3, 2.3 | 28, 28 | 67, 76 | 0, 0 |

An edge that shares its machine with nodes now takes an even share of the cores, and a stand-in upstream at most four. With two threads, the busiest upstream's CPU halved.

A second series tried to part the rest of the last row, but the host took 5 to 20% of the time in half its runs. Five of those seven failed effects, so this rate has no slack.
In the others, the certificate's p99 was 42 with the nodes' 32 threads, 41 with six and 34 with four, and 36 and 38 without the edges' huge pages. Those are single runs, so nothing else was adopted.
A cap on the nodes must also be tried on a mass revoke first.

## The storm

A 15 s cut with 8,000 roots, three alternating runs:

| | CPU | certificate p99 | live p99 |
|---|--:|--:|--:|
| commit 369302ab | 52, 42, 43 | 27, 18, 18 | 49, 17, 18 |
| now, where a busy client sends every 4 ms | 36, 36, 38 | 15, 15, 16 | 18, 18, 18 |
| every 2 ms | 41, 39, 41 | 18, 17, 17 | 18, 17, 17 |
| every 1 ms | 47, 43, 45 | 20, 17, 18 | 44, 17, 17 |
| 4 ms, and six threads for a node | 35, 37, 38 | 14, 14, 16 | 16, 17, 17 |

So most of the storm's gain is fewer rounds, which the client's beat sets. We had expected it from shared logs.
In a 30 s cut with all roots, shared logs alone gave 50, 46 and 41 µs and a p99 of 27, 21 and 20, which is what the whole storm gave before them.
Packed certificates, patient ends and the single call then gave 46, 46 and 46 µs and 21, 22 and 22. They took about 0.6 ms off the time from an acknowledgement to its certificate.

**The short cuts flatter.** The whole workloads gain less: 2 ms and a sixth of the CPU in the storm. The whole `real-fleet` at 50,000 has a longer live p99 than its best cut at 70,000.
They have five times the roots, and `real-fleet` has an archive. They also ran on other hosts and later commits, and we did not part those causes.

In the whole storm, commit 2991b213 had a certificate's p99 of 23, 20 and 20, at 49, 45 and 44 µs. Commit 369302ab had 29, 22 and 22, at 57, 54 and 52.
The whole `real-fleet` at 50,000 a second ran alternately on commits 958acfc3 and 369302ab, which has no edges. With edges, the certificate's p99 was 54, 51 and 46, the live p99 144, 144 and 181, and no effect failed.
Without them the certificate's was 355, 1,610 and 3,990, and 0, 3% and 6% of the effects failed, each time with a late generator. A fourth pair met a crowded host, and was stopped unfinished.

A later pair of commits ran with the seeds 93300 to 93302.

| `real-fleet` at 50,000 effects a second | 75c52551 | 1779f0d4 | goal |
|---|--:|--:|--:|
| acknowledgement, p99 | 49, 35, 36 | 124, 111, 68 | |
| certificate, p99 | 58, 41, 42 | 133, 117, 72 | 25 |
| the same, of the 5,000 random roots alone | 49, 41, 42 | 52, 52, 34 | 25 |
| live effects, p99 | 130, 95, 93 | 188, 214, 97 | 40 |
| CPU for an effect, µs | 337, 337, 340 | 350, 348, 350 | 110 |
| the generator's lateness, p99 | 5.3, 4.6, 3.8 | 5.6, 5.2, 2.4 | 5 |

The host was crowded in the first two pairs, and a run that is over 5 ms late proves nothing about speed. The other storm has only the 50 busiest roots, so its p99 is one revoke.
These runs therefore show a gain in CPU, and none in the certificate.

## Other fleets

Single runs of 25 s at 50,000 effects a second, with 10,000 roots and no archive:

| | failed effects | certificate p99 | live p99 | CPU | generator's lateness, p99 |
|---|--:|--:|--:|--:|--:|
| one edge is killed, and later one is paused | 0 | 25 | 44, outside the faults | 325 | 2.2 |
| 3,000 Go clients and no thin caller† | 0 | 56 | 422 | 308 | 61 |
| 1,000 services, 5 to 50 for a root, ten of them external | 0 | 62 | 176 | 367 | 6.9 |
| 16,000 callers reconnect at once | **33%** | 73 | unbounded | 509 | 1,110 |
| 160,000 a second for 20 s, in a run of 45 s | **59%** | 246 | unbounded | 652 | 1,760 |

All but the first were late, so they prove nothing about speed. The machine allowed a process 20,000 open files, so 40,000 callers were not tried.
`whole-fleet` acknowledged its 36,000 roots in 2.2 s and certified them in 5.0, which is no gain.

## Overloaded edges do not recover

The last caller of the reconnection was back after 30 s. After the peak, the cluster served under 20,000 a second until the load ended.

A profile of an earlier collapse shows the loop. An HTTP/1.1 caller that times out must close its connection, so each timeout costs both sides a full handshake, which costs as much as ten calls or more.
Handshakes were then the largest part of the generator's profile. An edge may start 2,000 connections a second, which by estimate can take half of its four threads.
And the door's refusal saves the nodes' work but little of the edge's, whose cost is mostly the read and the write. The drill's workers try five times with no budget, so refused work comes back fivefold.

## The floor, and what to try next

At 70,000 a second the edges take 6.8 cores, the nodes 10.3, the generator 5.2 and the upstreams about 2. At 95,000 they took 8.2, 10.0 and 6.3, failed nothing, and the generator was late.
So the nodes' cost hardly follows the rate: it is rounds and wake-ups. Each further effect costs the edges about 55 µs and the generator about 45, against a floor of 10 for one and a half calls.
That line reaches 32 cores before 150,000.

1. Read and write an edge's connections from a few event loops. That [took 18 µs a call in place of 33](frames-server.md), and removes the stacks that each collection scans. It was left out for gaining under a fifth of the *goal's* 110 µs, but the edges are what saturates.
2. Give handshakes only the time that calls leave, and tell callers to slow down with credit, so that a refusal need not be read and written.
3. Have the edges' batches and the guards' settlements share fewer rounds, and cap the nodes' threads.
