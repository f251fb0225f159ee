# The roofline of an effect, and which design gets near it

The product spent half a machine on the storm, and profiles showed no single cause. So we measured what an effect must cost, and built a prototype to see which design comes near that.

The storm's floor is **15 µs an effect with a process trio for each service, and 5 to 7 µs if all services share their rounds**.
The product, at 6d30ab2, took 58. A prototype takes 19 and 8. Execution lanes are not worth building.

## Method

Everything ran on 16 cores of a 32-core EPYC virtual machine at 3.4 GHz. Other work loaded the remaining cores and the one disk.
Figures are medians of three or more alternating runs, with the worst in brackets. CPU is that of all nodes together, and drifts by about a tenth.
The prototype is [experiments/roofline](../experiments/roofline/README.md), and each row below is one of its flags. The product ran a 30 s cut of the storm.
The programs that measured the primitives are not kept. A repeat of all the runs gave 8 to 32% more CPU, in the same order.

## 1. Primitives

| 4 KiB and a sync, flat out | p50 µs: 1, 3, 12, 39 writers | p99 µs: 1, 39 | CPU µs: 1, 39 |
|---|--:|--:|--:|
| appended | 420, 460, 840, 1,870 | 880, 4,830 | 117, 139 |
| overwritten, through the page cache | 200, 270, 540, 1,290 | 400, 2,760 | 53, 91 |
| overwritten, direct | 200, 240, 490, 1,260 | 400, 2,370 | 47, 81 |
| the same with `O_DSYNC` | 190, 260, 500, 980 | 420, 2,000 | 51, 70 |
| direct, through Go's scheduler | 180, 220, 460, 1,100 | 400, 2,110 | 101, 82 |

The disk gives about 30,000 syncs or 1.8 GB a second. A *raw* system call bypasses Go's scheduler.

| other primitives | latency, µs | CPU, µs |
|---|--:|--:|
| syncs every 5 ms: the last of 2; the last of 24 (two runs) | 450 to 670; 1,210 to 1,390 | about 110 each, less the wake-up |
| a sleeping process reads a TLS message and answers, on a raw event loop | 125 | 72 (79), + 0.17 an effect |
| the same on one goroutine; on three | 123; 155 | 107 (142); 159 (160) |
| a gRPC stream's message of 1, 16 or 256 effects, without TLS or decoding | 166, 215, 273 | 155, 217, 328 |
| a hand-off that wakes a thread | 141 | 92 |
| a memory miss: 4 KiB pages; huge pages | | 0.40; 0.20 |
| the same, 32 prefetched together, each | | 0.032; 0.013 |
| the first touch of 4 KiB: small pages; huge pages | | 2.0; 10.5 |
| HMAC-SHA256; SHA-256 of a mean payload | | 0.17; 0.21 |
| Ed25519: sign; verify; sign 68 KiB | | 19; 46; 186 |
| a Pebble row with 1, 12 or 100 to a key, before compaction | | 1.8, 0.64, 0.40 |

One wake-up costs as much as checking a hundred effects.

### The roofline

**CPU for an effect = 3.1 µs + 480 µs ÷ (effects in a round).** A round is one batch that is sent, synced on two disks and answered.

| | sum, in µs | floor | product |
|---|---|--:|--:|
| an atomic effect | receive 0.17, token 0.22, hash 0.21, nine misses 0.12, replicate 0.2, log and answer 0.1, three stores 2.1 | 3.1 µs, or 10,500 cycles | about 25 |
| an external effect | a second row and the upstream's call add 0.5 | 3.6 µs | |
| a spawn | 26 HMACs 4.3, two tokens 0.5, its row 0.3, three stores 1.2 | 6.3 µs | 12 to 17, in bulk |
| a round | 3¼ exchanges of 72, and 2¼ syncs of 110 | 480 µs | about 1,200 |
| the storm, a trio for each service | 3.5 with leaves and certificates, and 3,560 rounds a second | 15 µs | 58 |
| the storm, shared rounds, three leaders or one | 1,015 or 450 rounds a second | 6.7 or 4.9 µs | 40, colocated |
| acknowledgement, p50 and p99 | four round trips, the last of 2 syncs, the last of 24 | 2.4 and 3.1 ms; p50 1.6 if shared | 9 and 22 |
| certificate, p50 | one more commit, and 290 to make it | 3.3 ms; 2.6 if shared | 11 |
| 36,000 certificates of 83 kB | 290 each, with leaves signed in batches | 10.5 core-seconds: 0.33 s on 32 cores | 5.7 s, as published |
| one service | 0.8 on one thread; 0.3 if others check the requests | 1.2 or 3 million a second | 263,000 (one run, with larger payloads) |

## 2. The product

| for each effect, at 150,000 a second | default | `--colocate` | `--partitions 4` | prototype, shared |
|---|--:|--:|--:|--:|
| CPU, µs | 58 (68) | 40 (45) | 80 (82) | 8.2 (8.4) |
| partitions' entries | 0.025 | 0.025 | 0.067 | 0.023 |
| syncs | 0.063 | 0.030 | 0.089 | 0.013 |
| `write` calls; packets | 0.19; 0.23 | 0.12; 0.16 | 0.32; 0.44 | 0.026 messages |
| system calls | 2.1 | 0.84 | 2.4 | |
| context switches | 1.07 | 0.27 | 1.12 | 0.09 |
| allocations; their bytes | 24; 6,300 | 24; 6,000 | 36; 6,600 | |
| bytes to peers; to disk | 244; 1,280 | 242; 700 | 252; 1,350 | |
| acknowledgement p99, ms | 22 (32) | 26 (41) | 72 (99), cores full | 4.2 (5.4) |

| where it goes, µs (one profile each) | default | `--colocate` | floor for trios |
|---|--:|--:|--:|
| Go's scheduler and monitor thread | 17.5 | 6.6 | 0 |
| sockets and TLS | 5.4 | 3.6 | 5.9, with wake-ups |
| the log's writes and syncs | 5.6 | 2.5 | 5.9 |
| Raft and the replica | 4.0 | 2.7 | 0 |
| allocating, collecting, page faults | 8.0 | 8.0 | 0 |
| deciding, the service, applying | 8.1 | 7.8 | 0.2 |
| the front and the guard | 3.7 | 3.6 | 0.5 |
| checkpoints | 3.4 | 3.0 | 2.1 |
| the authority, certificates, the rest | 2.3 | 2.3 | 0.3 |

The first four rows are the rounds, at 2.8 times their floor. The others are eight times theirs. The log's writes are at their floor, so only fewer rounds make them cheaper.

## 3. The prototype

It has real processes, TLS, syncs, majority commits, tokens, a duplicate index, fences, permits, signed leaves and certificates.
It checks every answer, each certificate's count, and that replicas agree. No answer was wrong, and two planted bugs were caught.
These runs last 30 s, with checkpoints to Pebble. The product's live p99 is that of its worst 5 s, and the prototype's that of the run.

| design | CPU, µs | live p99, ms | acknowledgement p99 | certificate p99 |
|---|--:|--:|--:|--:|
| the product | 58 (68) | 23 (57) | 22 (32) | 25 (40) |
| (a) trios, with the product's goroutines | 28.4 (31.5) | 11 (17) | 6.9 (26) | 8.5 (33) |
| (a) trios, a raw event loop and a disk thread | 19.5 (20.3) | 11 (11) | 8.1 (8.4) | 10 (11) |
| (c) three processes, shared rounds, goroutines | 11.4 (11.7) | 12 (12) | 7.0 (7.7) | 9.2 (10) |
| **(c) with the loop and disk thread** | **8.2 (8.4)** | 11 (11) | 4.2 (5.4) | 6.2 (6.6) |
| that, with a linger of 2 ms and settlements at once | 11.1 (11.6) | 4.0 (5.9) | 3.5 (5.7) | 5.2 (8.0) |

The next runs last 6 s and have no checkpoints, which would add about 2 µs.

| one change at a time | CPU, µs | latency, ms |
|---|--:|---|
| trios, goroutines | 28.4 (29.7) | |
| with raw calls only | 23.2 (23.4) | |
| with one loop only | 22.6 (23.4) | |
| **with both, syncing on the loop: the base for the next eight rows** | 13.6 (14.3) | live p99 10.6; acknowledgement p50 2.7 |
| a thread for the disk | 18.2 (19.3) | the same |
| (b) four lanes | 14.4 (15.6) | the same |
| no prefetching or huge pages | 13.4 (15.1) | the same |
| no spare follower | 16.9 (17.3) | acknowledgement 3.6 |
| settlements at once, not in the next entry | 14.4 (15.0) | live p99 7.2 |
| fences in the next entry; to both followers; beside the cut | 12.3; 14.8; 13.7 | acknowledgement 6.7; 3.6; 2.4 |
| a linger of 2 ms, not 5 | 19.6 (21.1) | live p99 7.0 (15) |
| eight clients; the same with a leader's tick of 3 ms | 24.4; 19.8 | live p99 11.1; 12.6 |
| (c) with three leaders; with eight clients and the tick | 4.9 (5.3); 6.5 | acknowledgement 2.2; 2.3 |
| (c) with one leader; without prefetching or huge pages | 3.8 (4.0); 4.7 | live p99 12.6 (16) |
| (c) with one leader: all atomic; all external | 3.8; 4.5 | live p99 8.2; 13.2 |

| one service, no checkpoints | effects a second | live p99, ms | CPU, µs | overloaded at |
|---|--:|--:|--:|--:|
| one thread decides and checks | 600,000 | 8.5 (9.1) | 2.7 | 900,000 |
| (b) four lanes | 900,000 | 18 (27) | 3.1 | 1,200,000 |
| **one thread decides, and each connection's thread checks** | 1,200,000; 1,500,000 | 11 (12); 11 (64) | 2.7; 2.1 | 2,000,000 (p99 114) |
| the same without prefetching or huge pages | | | | 1,500,000 |
| the same as the bold row, external | 600,000 | 11 (53) | 4.1 | 900,000 |

### What it leaves out

It has no elections, recovery, rebinds, spawns, views, fairness, overload control or gRPC. Its ids have fixed sizes, and its service is one addition.
Its tables are sized and touched in advance, and its checkpoints are never merged or read. Its duplicate index stays wholly in memory, which the product rejected. Its leader files a row when it decides,
so a deposed leader would have to reload its state.

By the profile and the journal, Raft would add 3 to 4 µs, a bounded index 2 to 5, and the API, guard, authority and services about 4.
So **expect 17 to 20 µs from a product of design (c), and about 32 with trios**. Those two figures are estimates.

## What lost

- **Lanes.** Deciding is only a sixth of a busy leader's work. Most of the rest is decrypting and checking, which need no state, and go faster on each connection's own thread.
- **Raw calls patched into the product.** On sockets they gained nothing clear. On the log too, they gave 53.6 µs against 57.5, but acknowledgements' p99 of 81, 26 and 15 ms against 23, 17 and 20.
  A raw sync also keeps the collector from stopping the world, so a stalled disk could stall a whole node.
- **One tick for the client's batches, in the colocated product.** It left the packets as they were, since each group still sends for itself.
- **Fences to one follower, in the product.** That saved 4% of the CPU, with no clear change in latency.

## What we took from it, by gain for effort

1. **Let services share processes.** Colocating alone gave 58 to 40 µs, and no better tail. It also puts the keys that mint tokens beside agents' traffic, so the default is [a shared sink](shared-sinks.md).
2. **Stop allocating for each effect.** A request of about 300 bytes allocated 6 kB, which cost up to 8 µs. No one site was large.
3. **Give a node one round for all its groups:** one message to each peer, one sync, and one stream from each client. The prototype went from 28 to 11 µs.
4. **Decide and file a row once, in flat, prefetched tables,** for admissions too. That is what lifts one service's limit.
5. **Then spend 3 µs on latency,** with a linger of 2 ms and settlements at once.
6. **Last, a raw event loop.** It saves 3 µs after step 3, and 9 with trios. It needs the raw calls and the loop together, and a remedy for a stalled disk.
