# The store is Pebble with no log of its own

## Problem

A replica's state must outgrow memory, be sent to a peer as it stands, and never be wrong in silence. The replicated log already makes
each entry durable, so the store is written only by checkpoints, of about 20 MB under load. Most of those bytes are ledger rows,
which never change.

## Choices

- **A commit is one batch and one flush.** Pebble installs a flush atomically, so its log would only write every byte twice. The memtable is
  256 KiB, since a large batch bypasses it, and a node's stores share one cache of 64 MiB.
- **Only the ledger's chunks are moved to blob files**, from 1 KiB up. Index pages and tallies are replaced often. In the same files
  they would be garbage that only a rewrite of the rows could free. Blob files are rewritten once a compaction meets 512 of them, or [the archive](archive.md) has made a quarter of them garbage.
- **`Get` is a prefix seek**, because the spikes found that Pebble's own skips the last level's filters.

## Tuning

The ledger's traffic from [duplicate-index.md](duplicate-index.md), from 19.2 to 28.8 million rows. Five single runs, side by side.

| settings | CPU µs an effect | disk B | tallies of 5,000 roots |
|---|--:|--:|--:|
| L0 threshold 8, level multiplier 10, base level 256 MiB | 5.30 | 90.5 | 0.60 s |
| the same, with a write buffer of 256 KiB | 4.79 | 92.0 | 0.64 s |
| that, with blobs from 400 bytes | 4.72 | 90.8 | 0.66 s |
| **the buffer; L0 threshold 16, multiplier 4, base 512 MiB** | 4.39 | 90.5 | 0.64 s |
| the buffer; L0 threshold 24, multiplier 4, base 1 GiB, no compression | 3.96 | 93.8 | 0.99 s |

The last is cheaper, but makes the reads of a revoke half as slow again.

## What the tests found in Pebble 2.1.7

| test | found | remedy |
|---|---|---|
| a power loss at every write | The marker of a new manifest can survive without the manifest, since one sync covers both names. | Sync the directory before creating a marker. |
| a removed blob file | Pebble panics while reporting it. The same code handles a bad footer, also on a compaction's goroutine. | Look for each live blob file at opening, and try each before Pebble opens it. |
| an emptied table | The error has no type. | Match its text. The test fails if that changes. |
| the worst batch in a run | Growing the first large batch is one copy that cannot be preempted. The apply goroutine stalled for 14 to 60 ms. | Copy in pieces: at most 3.7 ms in six runs. |

By default Pebble also exits the process on corruption, retries a failed flush for ever, and takes a directory without a manifest for a new store.
Here the first is a `ReadError` and the second fails the commit. For the third, a store gets its name only once it is whole.

## Limits

Pebble takes damage at the very end of a manifest for a torn write, and opens at an earlier checkpoint. That is a disk that was rolled back,
which the restart rule must cover anyway. Nothing scrubs old files, so damage is found only when it is read.

## Opening on a full disk

`bootstrap` spun for three minutes on a disk that had filled. Pebble's `Open` waits for a first flush, and retries a failed one for ever. Opening now ends at the first failed write.
The test that fills the disk at each write also found that [Pebble panics if a blob file's last write fails](bugs/replication/blob-files-panic.md).
