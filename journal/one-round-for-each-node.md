# One round for each node

## The problem

Each group batched alone, on its own goroutine and by its own timers. Each batch woke a sender, a peer's reader, the peer's group and the log's writer.
[The roofline](roofline.md) priced a wake-up at a hundred effects, and showed that the cost of an effect is mostly its share of a round.
With [shared sinks](shared-sinks.md) the storm has 36 groups in each sink, so rounds of their own would have cost more than before.

## The options

| | cost | what it loses |
|---|---|---|
| (a) One Raft log for a trio, with all partitions' operations in each entry | the least | A busy service cannot be led apart. A slow handler holds up every service. Stored logs need a migration |
| (b) A group for each partition, whose turns, messages and syncs the node gathers | about 23 µs more for each group in a round | nothing of that |

Only (b) was built in the product. [experiments/onelog](../experiments/onelog/main.go) prices (a) with the real Raft library:

| groups in a round | 3 | 12 | 16 | 36 |
|---|--:|--:|--:|--:|
| CPU for the round, all three replicas, ms | 0.41 | 0.58 | 0.68 | 1.17 |

At the storm's rate, one log would save 1.7 µs an effect in the library. With our own work for each entry, we estimate under 4 µs. That did not pay for the losses.

## What we built

- **Runners.** A group is a mailbox, and has no goroutine. One runner takes every turn that is due. Then it sends each peer one message, releases the replies, and writes the log once.
  Another runner is woken only when 500 µs of work waits for each, or the queue has not moved for that long. So a stuck handler or disk holds up one runner.
  A runner whose task has taken 5 ms no longer counts. While it did, each hop of another group's lone call could wait 5 ms for the timer.
- **One pace.** The next round begins 500 µs later for each call in the last but the first, up to 2.5 ms. A lone caller never waits. This replaced the groups' own gaps, the feeds' pacing and the authority's overlap timer.
- **One spare follower for a node.** All its groups leave the same peer out of the hurry, and hold that peer's messages for up to 10 ms.
- **A client sends on a common tick**, so that its batches for three nodes begin their rounds together. Its linger is 1 ms for each sink, from 2 to 5 ms.

## What each step gained

These are medians of alternating runs on six 8-core machines, each with all nodes and the generator. The load is the storm at 60,000 effects a second, with one partition for each service.
That is near the machines' limit, where spare time becomes smaller batches. So a gain shows in the tail and not in CPU.

| commit | change | CPU, µs | certificate p99, ms |
|---|---|--:|--:|
| b175c9e | shared sinks, rounds apart | 67.6 | 66 |
| 0be859c | one round, and a linger of 2 ms in place of 5 | 68.5 | 62 |
| 8083172 | a follower applies its entries in batches | 67.4 | 50 |
| 22136a4 | the front reuses its memory | 66.9 | 38 |
| afaf75b | permits are kept in order, and never scanned | 67.6 | 42 |
| 5d2de6a | the leader reuses its buffers | 66.9 | 43 |
| fdbe6de | permits without maps of strings (all external, 50,000 a second) | 80.1 to 79.0, within the noise | |

The next trials ran at 40,000 a second, where an effect cost 90 to 98 µs. Each changes one thing.

| trial | CPU, µs | kept |
|---|--:|---|
| a gap and a linger of 3 ms, not 2 | -8 | yes |
| the client's common tick | -2.5 | yes |
| no spare follower | +6 | no |
| no batches at followers | +2% | no |
| the runner writes to the peer's socket itself (in 0be859c) | no change | no: it could block a round |
| one node leads all of a trio's groups | -16 | no: on separate machines, that node is the limit and the others idle |
| three or four threads a node, not eight | -3 to -5% | no: we could not confirm it on 32 cores |
| a timer slack of 50 µs | worse | no |
| three partitions for each service, not one | +10 to +15 | yes: with one, the busiest drawn fleets fail effects |

On 32 cores, single runs of a 45 s cut of the storm gave these. Waits are the p99 of acknowledgement, certificate and live effects.

| | CPU, µs | waits, ms |
|---|--:|---|
| afaf75b, one partition | 44.6 | 22, 25, 32 |
| 5d2de6a, one partition | 41.7 | 15, 18, 20 |
| 5d2de6a, three partitions | 54.8 | 33, 39, 68 |

About half of the three partitions' extra was [page faults](page-faults.md). [Performance](../docs/performance.md) has the full-length runs.

## What we got wrong

- **We expected the prototype's gain, 28 to 11 µs, and got a small part of it.** In the prototype, rounds were nearly all the cost. In the product they were about half, and we spent some of the gain on a shorter linger and three times the groups.
  6d30ab2 with `--colocate` and one partition took 41 µs in a 20 s cut, which is what rounds take with one partition. What rounds bought is the tail (18 ms against 46, one run each), with the minting keys in a process of their own.
- **We looked for a hot spot, and the profile is flat.** Wake-ups, the scheduler and system calls are 38%. The rest is spread over the front, the guard, deciding, three applies and checkpoints.
  Each runs for a fraction of a millisecond on a core whose caches another process has emptied, so it costs several times what its benchmark says.
- **Removing allocations gained little CPU.** It shortened the tail, since fewer collections meet a revoke.
- **The first rounds let a flood exceed its rate**, since its backlog got into more entries. A backlog now makes no entry while another is in flight.

## Thin clients

A client with a few effects a second sends one in each message. At 300 such clients an effect cost the nodes 178 µs and the generator 92. gRPC takes about 45 µs of that to receive a message and 55 to answer it.
When the machine was full, these clients also took lateness for silence, and each probe fetched the whole map. Now probes have a budget, as retries do.
A client whose thin batches come back later than their best also waits that much longer, less 10 ms and up to 100, before it sends the next.

| 400 clients on full 8-core machines, ten runs each | before | after |
|---|--:|--:|
| slow upstreams, 20,000 a second: live p50, median, ms | 540 | 120 |
| the same: failed effects | 3 to 1,714 | 0 to 93 |
| the storm's mix, 36,000 a second: CPU, µs | 121 | 119 |

## Not built

The leader still leaves admissions and settlements to `Apply`, on all three replicas. A raw event loop in place of gRPC and Go's scheduler, which the prototype values at 3 µs, was not tried.
