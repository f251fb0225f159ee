# A ledger costs what it keeps in memory

## The problem

In the storm, storage took about 14 of an effect's 40 µs of CPU, against a floor of about 2.5: three replicas, each at 0.7 to store a row and 0.1 for its misses.
In these virtual machines the first touch of a GB takes 2.5 to 8 CPU-seconds, so profiles blamed whoever wrote to memory first: an `append` of one varint had 2% of a sink's time.
After 26 s a sink's live heap was 830 MB for 130 MB of rows, and three partitions for each service added 0.85 GB, since every size was for one replica.

`go test ./internal/core/ledger -run - -bench Storm -benchtime 9000000x` is one node's part of the storm: twelve ledgers take turns in small batches, and each checkpoints every 10 s of the storm's time.
Its CPU includes Pebble's flushes and about 0.25 µs for making the rows.

**All figures come from a machine with a load average of 100 to 300.** Variants ran side by side. Bytes repeat well, and CPU within about 5%. No latency could be measured.

## Each change

| at 4.5 million rows, each row on top of those above | CPU, µs a row | live MiB | bytes allocated a row |
|---|--:|--:|--:|
| before | 2.36 | 452 | 454 |
| roots in two cache lines, and less work on followers | 1.77 | 293 | 373 |
| a commit is gathered in order, and its batch made once | 1.72 | 284 | 341 |
| pages are searched without decoding them, and the directory reuses its buffers | no change | 286 | 283 |

| at 9 million rows, two runs | CPU, µs a row | live MiB | bytes allocated a row |
|---|--:|--:|--:|
| before, with a block cache for each store | 2.83, 2.86 | 513 | 426 |
| all of the above, and the stores share their batches' buffer and one block cache | 2.13, 2.24 | 253 | 229 |
| slabs are slices, and begin at a cache line | 2.06, 2.14 | 253 | 224 |

The first change has parts that were not measured apart:

- A root took 320 bytes, and two more allocations for its name and tail. It now takes 128 in a slab, with a short name inside. Only a root with runs has a head.
- A follower never looks a key up, yet it indexed every unsaved row. The index now begins with a ledger's first lookup, and its slots have 8 bytes in place of 16.
- `Append` no longer touches the tail. The checkpoint adds a root's fingerprints at once, beside the partition's goroutine.
- A row's fingerprint is kept with it, and a checkpoint copies all but the row's first three numbers. It used to decode, hash and encode each row again.
- Only a leader keeps running tallies. They catch up by 64 rows with each new one, which takes about 20 µs. The first 4,096 used to be summed at once.

**Pebble keeps each store's last batch alive.** Its queue of memory tables is cut from the front, so the array behind it still points to what was flushed, until the next checkpoint.
That was 115 of the benchmark's 286 MiB. A volume's stores now share their buffers. One is used again only when no iterator of its store is open, since an older one may still read it.

A follower also overwrites a service's value in place, if nobody has read it and no checkpoint has it. In the storm's profile that work went from 0.63 s to 0.54, which is within the noise.

## How much a node leaves unsaved

Most roots add a row or two to a checkpoint, and each costs a key. So frequent checkpoints save memory and cost CPU, the more so once compactions begin.

| a checkpoint every | CPU, µs a row, at 9 million | live MiB | CPU at 45 million | live MiB | a stored replay, µs |
|---|--:|--:|--:|--:|--:|
| 3.5 s | 3.17, 3.12 | 160 | | | |
| 10 s | 2.06, 2.14 | 253 | 2.56 | 400 | 91 |
| 30 s | 1.75, 1.93 | 640 | 2.06 | 797 | 57 |

A node's groups now share a budget, and one that has its share checkpoints when the node is over it. The first budget was 96 MiB of entries, or about 10 s of the storm.
The long run showed that this gives back most of the CPU that the other changes gain. So it is 160 MiB. That figure is interpolated, and was not run.

## The whole storm

One run of each, on the same commit with and without this work, with three partitions and the budget of 96 MiB. The machine was overloaded, and both carried only about 60,000 effects a second.

| | without | with |
|---|--:|--:|
| memory of the cluster, GiB | 8.8 | 5.7 |
| a sink's live heap after 30 s, MB | 660 to 750 | 400 to 450 |
| CPU for an effect, µs | 38.9 | 37.9 |
| the sinks' seconds in appending; in the collector's marking | 2.7; 2.4 | 1.7; 2.0 |
| their seconds in checkpoints and flushes | 2.7 | 2.7 |

So memory fell by a third, and the gain in CPU is within the noise of such a run. The ledger is still at about 1.8 µs a row, against a floor of 0.8.

## What it costs

A replica's first lookup indexes its unsaved rows: about 25 ms for 250,000, once, usually when it first leads. Until a new leader's tallies have caught up, a leaf of a root with that many rows takes 45 ms, on another goroutine.

## What lost, and what is left

- **No compression**, with blocks of 8 or 4 KiB, saved 5 to 10% of a checkpoint's CPU, which is under 0.1 µs a row. Replays were no faster. It was not kept, since it costs disk.
- **Tables written straight to Pebble** were not built. An ingested table cannot refer to a blob file, so compactions might rewrite the large chunks again and again.
- **Sharing `ledgerMemoryMiB` among a service's partitions** was built and dropped. It is a bound and no allocation, so it saved nothing, and would have slowed clusters that rely on it. A node shares the caches of 16 partitions.
- Over half of what is left is checkpoints, and much of that is a key for each quiet root. One value for many small roots would remove it, with a new stored format, and would make their leaves and packs read more.
- A stored replay seeks in every recent table. Tables that knew their range of sequences could be skipped.

## Wrong guesses

- That the batches were large because each began at 1.5 times the last. Exact sizes saved 9 MiB. The cause was Pebble's pointer.
- That two spare buffers were enough. Checkpoints overlap, and each buffer that was dropped stayed alive in Pebble: 72 MB in a sink.
- That indexing a pointer to an array is free. Go checks the pointer by reading the array's start, which was one more miss for each root.
