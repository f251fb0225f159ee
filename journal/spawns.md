# Spawns in an overload

**Problem.** At three times the spawns that a cluster can carry, acknowledgements took 760 ms and refusals over a second. A spike found that a spawn cost 58 µs.
Of those, 16 were the shard waiting for memory, and 12 were checks of tokens, partly for spawns that the shard then shed.

## At the shard

A spawn followed a chain: the map of records, the record, its services, the map of manifests, the index of names, the parent's entry. Now a flat table leads to the manifest, which
has the record, and 32 spawns read each link together. Roots share their lists of services, and the parent's entry is not read if all carriers have the same services.
`BenchmarkSpawn` went from 6.2 to 3.0 µs for a leader's whole work.

The spike kept a cut-down copy of the record there. The real one costs more memory, but no new field can be forgotten in it, and a root that is not final is never read from the store twice.

## At the front

The spike's fixed window refused bursts that would have fitted. So the front now queues spawns with the scheduler that groups use, and keeps a window of them under way to each shard.
It checks one MAC before the queue, so that nobody can fill another root's share, and the other dozen only when the spawn's turn comes.

A window alone would refuse spawns during an election. At first a request gave up its turn after 40 ms (8aab41c). That opened the window just when the machine was slowest.
Now it opens only when the shard has answered nothing for 100 ms.

## Figures

Each is one run of about 780,000 spawns a second for 10 to 14 s, on 18 of a machine's 32 virtual cores. The generator took five of those, the partitions about seven, and other work kept the rest of the machine busy.

| spawns under way to a shard | effects/s | confirmed, of the best rate | acknowledgement p99 | refusal p50, p99 |
|---|--:|--:|--:|--:|
| 2,048, and more after 40 ms | 150,000 | 330,000 of 377,000 | 776 ms | 23, 5,890 ms |
| 2,048 | 40,000 | 177,000 of 268,000 | 361 ms | 6, 338 ms |
| 768 | 40,000 | 128,000 of 230,000 | 172 ms | 5, 157 ms |
| 768 again, with a profile | 40,000 | 129,000 of 246,000 | 636 ms | 7, 584 ms |
| **up to 2,048, given out below 768** | 40,000 | 192,000 of 333,000 | 291 ms | 6, 311 ms |

**The goals of 100 ms and 90% are missed here, and these runs cannot choose a window.** The cores were full, and the two runs with 768 differ more than the windows do. In the spike, on 32 cores,
768 acknowledged in 66 ms and confirmed 287,000 a second, and 2,048 in 110 ms and 354,000.

The first four windows were made by counting each spawn several times over, which also cut a busy root's rate to a quarter of what a group allows. So the queue now counts them once,
and gives out up to 2,048 whenever fewer than 768 are under way.

In the first row the authority's nodes spent 17 µs for each spawn that they confirmed, refusals included. A refusal costs about 2 µs.

## Not taken

A quarter of that CPU is HMAC, and two thirds of it the standard library's padding and copying. The spike saved it by reaching into the library's private state.
A token's safety is not worth that. Its hand-written decoder was replaced by the generated one that copies no text.
