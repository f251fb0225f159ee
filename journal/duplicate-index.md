# The duplicate index is per root, in merged runs behind filters

## Problem

Every replica asks "has this (carrier, key) been seen?" for every effect, and nearly always the answer is no. The spikes measured a
store write for each effect at 11 to 23 µs a replica, and their fast alternative kept the whole index in memory. We want about 2 µs,
bounded memory, a restart that does not read the history, at most 100 bytes an effect, and tallies whose cost does not follow history.

## Options

`go run ./experiments/duplicateindex -design D -effects N -reports R` runs one partition flat out on a real disk: 40,000 roots with Zipf
weights, 300 carriers each, random 36-byte keys, no results, and a checkpoint every 200,000 effects. The busiest of twelve partitions has
4.8 million rows when the cluster has 15 million, and 48 million when it has 150. CPU is the whole process's, less the load generator's.

These are single runs with `GOMAXPROCS=4` and no cgo, side by side on a 32-core AMD EPYC VM with a load average of 5 to 12. Each line
covers the 4.8 million effects before it. **The rivals keep no tallies and cannot list a root's rows**, so their costs are lower bounds.

| design | rows | apply µs | CPU µs | disk B | heap MiB | reopening |
|---|--:|--:|--:|--:|--:|--:|
| `memory`: rows in arrival order, every fingerprint in a map | 4.8M | 0.52 | 0.81 | 86 | 177 | |
| | 48M | 1.05 | 1.48 | 86 | 1,187 | 35.6 s |
| `keys`: a stored key for each effect, behind one filter in memory | 4.8M | 0.72 | 2.96 | 87 | 91 | |
| | 19.2M | 1.36 | 5.89 | 101 | 126 | 8.9 s |
| **`ledger`**: chunks and runs for each root | 4.8M | 1.09 | 2.12 | 94 | 111 | |
| | 19.2M | 1.62 | 4.36 | 90 | 155 | |
| | 48M | 1.52 | 3.96 | 95 | 228 | 10 ms |

`memory` is the fastest by far, and we still turned it down: it holds 25 bytes for every effect there has ever been, and its restart
follows history. `keys` costs the most while doing the least. Only `ledger` has memory that follows the *live* roots, because a root's
index can be dropped and read back alone. The same chunks serve exports and tallies.

With the load average rising to 73, a second `ledger` run gave 2.38 µs at 4.8M and 4.30 at 48M.

## How it works

A checkpoint writes each root's new rows as chunks of up to 8 KiB. The first 512 are the root's tail, with four bytes of fingerprint each
in memory. Then they are sealed, off the apply goroutine: sorted into a run, merged with earlier runs as a binary counter carries, and
folded into the stored tallies. A merge of more than 256,000 entries, or eight times the new rows if that is more, is spread over
checkpoints. Each page of a run has a Bloom filter of two bytes a row, which was at first only a cache, and is [now stored](bounded-restart.md). A root with
4,096 unsaved rows keeps running tallies, or else a root that takes all the traffic would have a whole interval to add up at its revoke.

Agents choose keys, so fingerprints are SipHash under a secret that is kept in the store.

## Other traffic

| case | apply µs | CPU µs | |
|---|--:|--:|---|
| one root, at 8M and 24M rows | 0.95, 1.33 | 1.68, 2.62 | its tallies take 24 µs |
| 2,000 live roots that are tallied and retired at 300 rows, 16-byte keys, at 8M and 24M | 1.01, 1.24 | 1.34, 1.77 | 55 B a row; the heap stays at 84 MiB |
| one root of 4M to 8M rows, with a limit of 8 MiB | 12.68 | 13.97 | a page is read for each run with no filter |
| 40,000 roots at 9.6M rows, with a limit of 32 MiB | 4.49 | 6.40 | evicted tails are read back |
| the first 200,000 effects after reopening 48M rows | 25.40 | 30.07 | 5 s in all; the worst 100 effects took 22 ms |
| a checkpoint every 2,000 effects, at 1M and 4M rows, on a busy machine | 2.13, 2.07 | 11.67, 17.74 | up to 153 B a row |

At 48M rows, the tallies of 5,000 roots took 0.83 s, and no `Checkpoint` or `Done` took over 0.5 ms. For a root with a million rows,
`go test ./internal/core/ledger -bench .` gave 29 µs for tallies in a newly opened ledger, 21 µs for a replay and 48 ms for a scan.

## What is missed

**The cost is not flat, and not under 2 µs.** It nearly doubles between 4.8M and 19M rows, and is level from there to 48M. Early on most roots
have never been sealed, and Pebble has hardly compacted. A profile over 28.8M rows gave, in µs an effect: lookups and appends 1.6, most
of it waiting for memory; sealing 0.57, with the tallies' SHA-256; compaction 0.49; writing chunks 0.19; flushes 0.16.

The memory limit covers what is kept of stored rows. Unsaved rows, and the books that they are in, come on top: about 50 MiB at this interval.
A lookup visits every row with its key, so it slows down for a key with very many failed attempts.

## Wrong guesses

- **Prefetching a batch.** We expected to halve the apply time by walking 25 lookups through the index in stages. It gave 1.29 µs against
  1.44 at 14.4M rows, which did not pay for a second pass in the sink. Prefetching within one lookup gave 1.44 against 1.57, and stayed.
- **`Done` looked cheap.** Rebuilding the sealed roots' tails there took 11 ms. Appends now fill the next tail as they go.
