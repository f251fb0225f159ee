# A commit waits for the disk once

## The problem

Each batch was synced twice in a row: the log, and then `last-batch`, which [shows that a log has lost its end](bugs/replication/last-batch-hides-lost-ends.md). A trace of a light revoke gave 0.8 ms for the pair on average, and 0.4 ms more in which an entry waited for the pair before it.
A certificate takes three commits. A prototype with one wait took a light certificate's median from 8.2 to 6.2 ms, and gained 1.53, 1.44 and 1.65 ms by itself in three runs.

## What has to stay true

A log that has lost a confirmed batch must not pass for whole, and an ordinary loss of power must not look like such a loss.

| design | verdict |
|---|---|
| Write the number beside the batch, in any order | No such mark can be sound. A log at 6 and a mark at 7 are what a loss of power leaves, and also what a lost end leaves |
| Let the mark lag by one batch | It misses the loss of the last batch, which is the likeliest one |
| Put the mark into the log's own file, so that one sync covers both | It misses a file that is emptied, removed or put back |
| **Write a *twin*, a mark with the batch inside, beside the batch** | Chosen. A log at 6 and a twin at 7 need no telling apart, since the start can write 7 into the log |

## How the two writes reach the disk

`experiments/one-sync` times each way alone. These are medians in µs, on a virtual disk with a write cache that other work used too.

| way | 1 writer, 4 KiB | 3 writers, 4 KiB | 3 writers, 64 KiB | 6 writers, 256 KiB |
|---|--:|--:|--:|--:|
| the log alone, as a floor | 226 | 313 | 374 | 886 |
| the log, then the mark | 473 | 626 | 717 | 1,340 |
| both writes, then both syncs | 404 | 595 | 756 | 1,820 |
| the twin begins in the cache (`sync_file_range`) | 331 | 508 | 620 | 1,726 |
| two goroutines | 357 | 599 | 654 | 1,777 |
| Linux AIO, each write synced | 382 | 467 | 608 | 1,692 |
| Linux AIO, then both syncs | 340 | 522 | 668 | 1,680 |

A twin loses at 256 KiB, so only a batch of up to 64 KiB gets one. A larger batch keeps the mark.

**A wrong guess.** By that table the cached twin was as good as AIO, and it needs no unsafe code, so it was built first. On real nodes it gained a third as much. It blocks in five calls where AIO blocks in two, and each such call can make Go hand its processor to another thread.
These are two runs of lone calls, in which the designs took turns of 200 ms. The runners [write to peers themselves](runners-write-to-peers.md) in all four.

| design | a commit's median, ms | a certificate's median, ms | the nodes' CPU for a round of calls, ms |
|---|---|---|---|
| the mark | 2.32, 2.46 | 6.40, 7.14 | 24.9, 27.8 |
| the cached twin | 2.00, 2.23 | 6.30, 6.78 | 24.1, 26.1 |
| the cached twin, on a second goroutine | 1.99, 2.24 | 5.93, 6.66 | 26.2, 29.4 |
| AIO | 1.86, 2.02 | 5.66, 5.99 | 20.6, 22.0 |

The CPU leaves out the kernel's workers, which finish AIO's syncs.

**Whole runs in turn could not show this.** Three light drills of the mark gave certificates' medians of 11.9, 9.2 and 10.9 ms, and three of the cached twin 11.6, 7.5 and 29.7. The disk drifted more than the designs differ.

## The gain of what was built

Three more runs of lone calls, in turns of 200 ms. In all rows but the first two, the runners write to peers themselves.

| design | a commit's median, ms | a certificate's median, ms | its p99, ms | the nodes' CPU for a round, ms |
|---|---|---|---|---|
| the mark | 1.95, 2.37, 2.61 | 6.36, 6.89, 7.59 | 8.6, 17.7, 19.5 | 22.6, 23.5, 28.5 |
| **AIO, by itself** | 1.81, 2.07, 2.17 | 5.52, 6.55, 6.49 | 9.7, 22.1, 17.6 | 19.7, 19.7, 22.6 |
| the mark | 2.04, 2.11, 2.25 | 5.97, 6.89, 6.88 | 9.9, 25.8, 27.3 | 22.6, 21.7, 24.6 |
| **AIO** | 1.73, 1.78, 1.93 | 5.27, 5.73, 5.76 | 8.7, 27.0, 15.2 | 18.1, 18.3, 20.2 |
| both writes, then both syncs | 1.90, 2.15, 2.39 | 5.75, 6.74, 7.50 | 10.6, 28.4, 14.5 | 20.6, 21.6, 25.9 |
| two goroutines | 1.67, 1.99, 2.21 | 5.17, 6.09, 6.82 | 8.8, 17.0, 17.7 | 21.4, 22.3, 26.9 |

The p99s rest on about 130 calls each, and show no gain. The medians gain less than the prototype's did.

These are whole drills in turn, of a cut of the real fleet at 16,000 effects a second. That crowds ten cores, with the edges of 0.7.0.

| design | a certificate's median, ms | its p99, ms | an effect's median, ms | CPU for each effect, µs |
|---|---|---|---|---|
| the mark | 60, 49, 48 | 130, 128, 150 | 614, 221, 155 | 316, 333, 311 |
| **AIO, by itself** | 24, 29, 20 | 70, 149, 61 | 96, 97, 50 | 350, 358, 367 |
| the mark, earlier | 29, 40 | 90, 86 | 113, 132 | 325, 349 |
| the cached twin, in turn with that | 33, 41 | 88, 109 | 137, 159 | 342, 337 |
| two goroutines, later, with the runners writing | 20, 24 | 75, 80 | 63, 140 | 382, 353 |
| AIO, in turn with that | 15, 18 | 38, 53 | 25, 37 | 403, 402 |

AIO halves the median there, probably because a thread [waits for a core](threads-wait-while-cores-idle.md) after each call that blocks. It also costs 7 to 18% more CPU for each effect, probably because quicker commits make more and smaller rounds.

## What AIO costs

**A killed node's connections close about 75 ms later.** In nine kills each, they closed after 5 to 25 ms without AIO, and after 88 to 108 ms with it. Linux seems to wait for the end of a process's AIO context before it closes its files.
Followers campaign when those connections close, so the failover after a crash of the process is that much slower. A handover, and a failover after a machine's loss, do not wait for that.

Two goroutines do not have this cost, and need no unsafe code (`experiments/one-sync/goroutine.patch`). AIO was kept, because its p99 under load was a third to a half lower, and crashes are rare. `failover-killed` already missed its limit of 150 ms for the slowest certificate, and this moves it further away. One small run of each on crowded cores gave 331 ms with goroutines and 361 with AIO. io_uring was not tried, since many containers forbid it.

## What differs from the prototype

- The twins are in `last-batch` itself, behind the mark. So whatever copies, removes or protects that file covers them.
- A start writes the twin's batch back to its own place in its own segment, and does not append it. The segment's salt keeps a twin out of another history.
- A node with a short replica writes no twins. If an error of reading passes, the last run's twin may be the only copy of a torn batch that the summary already counts.
- Twins begin at cluster version 8, so a node can go back to 0.7.0 until then. From then on batches have a format that 0.7.0 refuses, and the first such batch of each run gets a mark. So 0.7.0 either refuses the log or sees that it has lost its end.
- A node tests that the kernel honours the flags of an AIO request. Without AIO, and on other systems, it makes both writes and then both syncs.

## Checks and limits

[The model](../model/twin.pml) has 108,000 states and eight mutants. `wal/mark_test.go` tears both writes at many places, and the simulator runs the same code, with three mutants of its own. The simulator and builds with the tag `faults` take the way without AIO.

- Damage to the log's last batch *and* to its twin looks like a torn write, and is not seen. Before, that needed damage to the 16 bytes of the mark's number, so the target is larger now.
- A small batch is written twice.
- A tool that delays or counts `fdatasync` no longer sees most of the log's syncs, which are in `io_submit` and `io_getevents`.

## What a second reader found

**On FUSE, a batch could be confirmed with no sync.** The test of the flags asks the kernel, but it is the file system that has to honour them. A mock FUSE server got 200 synced writes and no `fsync` for the 116 that did not extend their file.
Each write carried `O_DSYNC` among its flags, which a server is free to overlook, and 0.7.0 had sent an `fsync`. Only ext4, XFS, Btrfs, tmpfs and overlays now get AIO. A list of the bad kinds would have left each unknown one unsafe, and the plain way is only slower.
The mock then got an `fsync` for every write. On loop devices, 200 writes through AIO caused 291 flushes on ext4, XFS and an overlay, and 358 on Btrfs, the set-up included. An overlay is trusted without a look at what is beneath it.

**A short write hid its cause.** The node stopped with "short write", where 0.7.0 named the cause. The plain way now repeats both writes, which is safe because no sync has failed.

**The delay after a kill stays.** A thread that exits gives up its memory, and with it the AIO context, before its files. A second process that shares the memory could take that wait, but the directory's lock would then be free while writes are still under way. That was not built.

These trials on real nodes lost none of their confirmed effects. All ran under a light load, with payloads of up to 64 KiB, and the first three crossed many segments.

| trial | confirmed effects |
|---|--:|
| One member's log whole, torn, cut or short of two batches, with each of six states of `last-batch`; then every member's last batch torn, and cut | 976 |
| Kills of one member or all, and pauses: on ext4, on tmpfs, and with `io_setup` refused, `io_submit` refused and `io_getevents` interrupted | 1,203, 291 and 460 |
| The sinks go from 0.7.0 to this release and back, then all nodes go forward. After the rise, 0.7.0 refuses the directory | 937 |
| Five times, every member restarts on a copy of its loop device from just after a kill; then one disk fills up twice | 1,133 |
| Completions that strace makes short, and then `EIO`. The first are repeated, and the second stop each node with nothing confirmed | 6 |

No trial emptied a real device's cache, so durability rests on the count of flushes. The full disk stopped the node in its store, before its log.

The stand-in for a slow disk delays `io_submit` and `io_getevents` as it did the two syncs, so those cases are as strict as before. The mutant `no-sync` had also lost the twin's sync, which made it easier to catch. It now removes only the log's, as it did before.

## Two ways to end the delay after a kill

Both work as prototypes, and neither is in the product. `go run ./experiments/one-sync -kills 5` kills a process that commits, and times the close of its pipe. These are medians of five kills in ms, with the least and the most, on one core of a busy virtual machine.

| way | a small process | with 1 GiB in use |
|---|---|---|
| two goroutines | 11 (7 to 79) | 243 (207 to 271) |
| AIO | 76 (67 to 80) | 320 (293 to 364) |
| io_uring | 7 (1 to 8) | 277 (253 to 377) |
| AIO, and an *heir*: a second process that shares the memory, and so is left to free it (`-heir`) | 7 (0 to 8) | 6 (0 to 7) |

**A wrong guess.** We had taken AIO for the whole delay. Freeing the memory comes before the files too, and cost three times as much for 1 GiB, so release 0.7.0 had that part. The experiment does not ask for huge pages, as a node does, so a node's share is probably smaller.

**io_uring commits as fast as AIO.** For three writers of 4 KiB, its medians were 1,093, 762 and 522 µs against 998, 1,008 and 505, and its p99s 10.4, 4.1 and 2.8 ms against 6.8, 4.4 and 2.4.
But as far as we know, an exit does not wait for a ring's direct writes. One could then land on a batch that the next run has confirmed, so a start would need a lock that those writes hold. Containers that forbid io_uring would still need AIO, which makes three ways to write a batch.

**The heir is the better one,** since it also hides the memory and leaves the log's path alone. It would hold a lock of its own, for which a start waits.
It needs assembly for each processor, and does nothing if both are killed, as they are when memory runs out or a whole unit is killed. It also shows as a second node, with the same command line and the same resident memory, and outlives the first.
That would mislead whatever finds nodes by their command line or unmounts a disk after a kill, as some of our own scripts do. It is the next step if failovers after a crash must be quicker, and needs a whole run of the fault tests.
