# Rows stay in Pebble, and segment files lost

## The problem

Applying, checkpoints and the store were over half of the nodes' CPU at full throughput, and over a quarter of the sinks' in the storm. Checkpoints wrote in bursts beside the log, and a leaf read the store on the partition's goroutine.
Profiles of the nodes before this work, on a shared 32-core machine:

| CPU seconds | full throughput, 20 s | storm, 40 s, sinks only |
|---|--:|--:|
| all | 290 | 378 |
| applying | 110 | 87 |
| reads of single keys, mostly by applying and mostly absent | 13 | 17 |
| writing checkpoints | 37 | 12 |
| Pebble's flushes and compactions | 9 | 5 |

## Segment files

`go run ./experiments/duplicateindex -design segments` runs the real ledger with its chunks in one immutable, checksummed file for each checkpoint. No key is written for a root's rows, and no compaction moves them.
It is a lower bound: every chunk's place stays in memory, and it has no snapshots. One partition, 40,000 roots, 16-byte keys; each pair ran side by side, on a busy machine.

| | Pebble | segments |
|---|--:|--:|
| CPU µs an effect, by quarters of 19M rows | 2.81, 3.84, 4.64, 5.46 | 2.42, 2.97, 3.87, 4.28 |
| the same, by halves of 64M rows | 3.64, 3.23 | 2.76, 2.82 |
| disk bytes a row, at 64M | 74 | 74 |
| heap at 64M | 256 MiB | 558 MiB |
| reopening at 64M | 0.4 s | 8.4 s |
| 5,000 leaves from the page cache, at 19M and 64M | 0.73, 1.28 s | 0.68, 1.37 s |
| **500 leaves from the disk**, at 19M and 64M | 0.38, 3.7 s | 3.2, 7.0 s |

The 3.7 s is out of line: seven other runs on Pebble, of 32M to 96M rows, gave 0.48 to 1.2 s. It probably shared the disk with the run beside it.

**Segments save 13 to 24% of the ledger's CPU**, which is 0.4 to 1.2 µs on each replica. The heap and the reopening could be bounded by storing each root's places, which would give back some of that.
What cannot be mended so simply is the last row. Most roots are quiet, and add a row or two to each checkpoint. In segments those rows lie in hundreds of files for good, so a leaf, an export or archiving the root takes a read for nearly every row.
Compaction is what gathers them, and that is the very work that segments save. Large chunks, from busy roots, were already written only once, to Pebble's blob files.

We kept Pebble. An archive can take a root's chunks from it as one range of keys.

## What was done in its place

| change | result |
|---|---|
| A Bloom filter in memory for each kind of key, built in the background | In the storm, reads of single keys fell from 17 s of CPU to 4 |
| The sink no longer caches that a root has no record, which its ledger knows | Not measured apart |
| [A bound on the log, and a directory of roots](bounded-restart.md) | Disk at full throughput: 272 bytes an effect, from 494 |
| Files are written at a pace, in pieces, and synced as they go | See below |
| A leaf's stored part is summed in the background, from when the fence is proposed | Takes about 150 µs off the partition's goroutine for a root with a long tail, or 1 ms from the disk |

All of them together, at c6826ac against the same commit without them, alternately on a quiet 32-core machine: `throughput.json` for 16 s with 30 carriers a root, `--colocate --in-flight 40000`.

| | effects/s | CPU µs an effect | live p99, ms |
|---|--:|--:|--:|
| without | 1,004,000; 1,189,000; 1,183,000 | 18.5, 14.9, 15.0 | 152, 86, 86 |
| with | 1,248,000; 1,242,000; 1,250,000 | 14.0, 13.9, 14.0 | 96, 82, 77 |

The first run on that machine is always slow, so the gain is **5% more effects for 7% less CPU**. The goal needed a third less.
The storm was not compared on a quiet machine.

## Pacing

`go run ./experiments/checkpoint-bursts` times a log's syncs while a store on the same disk takes a checkpoint of 16 MB every 3 s. Three runs each, alternately, on a disk that other work kept busy:

| a sync's p90, ms | during checkpoints | between them |
|---|--:|--:|
| at full speed | 6.18, 4.16, 1.98 | 3.35, 1.87, 1.96 |
| paced | 2.48, 2.46, 0.76 | 2.05, 2.19, 1.53 |

At full speed a checkpoint doubled the p90 in two runs of three. Paced, it is hard to see, and takes about eight times as long. That is weak evidence, and **no capped disk was tried**.

## Tuning that did not pay

With fewer reads, a deeper tree might have been affordable. Side by side at 32M rows:

| | CPU µs an effect | 5,000 leaves |
|---|--:|--:|
| as it is | 3.12 | 0.92 s |
| compacting at 32 new tables, not 16 | 3.03 | 1.19 s |
| no compression | 2.98 | 1.11 s |
| no compression, and blocks of 4 KiB | 3.20 | 0.94 s |

None was kept: single runs differ by as much.

## What is left

In the storm, applying still takes about 4 µs a row on each replica, against about 1.2 for the ledger alone and flat out. No function has more than 7% of applying and checkpoints, and the largest all wait for memory:
a partition wakes on a cold core for a few effects, each of which touches a dozen scattered lines. The service's own state is a fifth of applying.
Only applying fewer times would change that much, with followers that take the leader's verdicts on trust. That was not built.

## Wrong guesses

- **That a checkpoint's keys were the cost.** Adding them to a batch, sorting and flushing them was 8% of the CPU at full throughput. Looking rows up and appending them was over twice that.
- **That a pace of eight times the incoming data always suffices.** A deep tree can rewrite a byte more often than that, and would never catch up. That was seen in the code, and a store that is behind is now not paced.
