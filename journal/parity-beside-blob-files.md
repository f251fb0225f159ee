# Parity beside blob files

## The problem

A start reads all [young rows](young-rows.md), and a snapshot reads every row. `three-decayed-young-rows-stop-group.py` changes one byte of a different recent row on each of three members, and restarts them.
All three set their stores aside, and the group stayed down. Release 0.7.0 went on serving, because it filed every row at once, in blob files that no start and no compaction reads.
It only put the failure off, since a call or a snapshot that met the block still cost it the replica.

## The options

Only the last was built, so the others have no figures.

| option | verdict |
|---|---|
| Start without the damaged copy, and refuse what needs it | A copy mixes the rows of thousands of roots, and the damaged one cannot say which. So every new key would be in doubt |
| Fetch the rows from a peer by sequence | A copy also has erasures, moves and the numbering of roots, and each member cuts its copies at other entries. The peer would have to answer while it is itself half started |
| Keep the log until the filing | Ten minutes of a busy log are gigabytes, and the rest of the state has moved on |
| A parity value among each checkpoint's copies | This was the first plan. It mends a start, but a snapshot reads the damaged value, and so does Pebble when one partition's filing has a shared blob file rewritten |
| **Parity for each blob file, below Pebble** | Chosen. Every reader gets it, filed rows get it too, and neither the ledger nor a format changes |

## The design

A blob file is written once, from start to end. Its writer keeps a checksum for each page of 4 KiB, and the XOR of the even and of the odd pages in each 256 KiB. That is 3.2% of the file, and at least 8 KiB.
A read checks Pebble's own checksum a first time, and opens the parity only if that fails. What it rebuilds must pass the same check, so a damaged parity gives the old error, and no wrong row.

The blob file is not mended in place. Young files go within minutes, and a write would need its own rules for crashes.
The [scrubber](scrubber.md) still reads the bare file, so `status` names a failing disk, and the store is replaced once a member has a sound one.

Release 0.7.0 passes over a file that it does not know, so parity needs no cluster version.

## The cost

`BenchmarkBlobFile` in `internal/replica/store` commits 32 MiB and reads them back. These are three runs in turn on one core, in µs of CPU for each MiB.

| | without parity | with it |
|---|---|---|
| write | 2,586, 2,495, 2,414 | 2,929, 2,842, 2,964 |
| read | 786, 945, 975 | 778, 997, 910 |

That is 0.4 ns more for each byte, in the background, or about 0.05 µs for each copy of a row of 120 bytes. Each blob file also costs one more sync. We did not run a drill.

## What is left

- Tables have no parity, since most reads go there. They hold the directory, the state, values under 1 KiB, and the places of the copies. A start of 0.7.0 needed the first two as well.
- Two damaged pages of one lane, a file that is cut short, and a file that 0.7.0 wrote are beyond it.

## A second reader's run

On real processes, the same row decayed on two members, and the third lost its disk. The third got a snapshot, and both others logged a rebuilt block. They then lost their disks in turn, and all 233 replays had their bytes.
