# An archived root has one index

## Problem

A root's rows leave as extents of 4 MiB, in the ledger's order. Each extent had buckets by key, and nothing said which extent had a key.
So a replay read two items of every extent, 32 at a time within 900 ms, and the cache was too small for retries to add up.
With 792 extents and reads of 100 ms, every replay got `UNAVAILABLE` for good, and the root's workers never heard `REVOKED`.

## Options

Only the last was built. The others were weighed on paper.

| option | why not |
|---|---|
| Sort the whole root's rows by key | Exports and `archive check` need the ledger's order, so the archive would have every row a third time |
| A filter of each extent in the tombstone | 2 bytes for each row stay on every replica for good, and 10,000 extents give ten false matches for each key |
| Gather fingerprints while packing, and sort them | 16 bytes of memory for each row, or one pass over the rows for each range of fingerprints |
| **Merge the ledger's own runs into pages** | The runs are sorted already, so a page takes one cursor for each run |

The tombstone lists the pages. A replay reads one page, the index of the extent that the page names, and one bucket. A new key reads only the page.
A key with failed attempts has several rows, and takes up to three reads for each.

Replicas may key their fingerprints differently, so the tombstone also has the key of the leader that made the pages. That key never goes to the archive.
A restored cluster needs none, since no old token reaches it.

A page has about 4,000 entries. Past 4 million rows, both the pages and their number grow with the square root of the rows, so that the list fits in one entry.
A root with one extent gets no index, and its tombstone is as small as before.

## Figures

One run, on a crowded machine: a root of 11 million rows and 810 extents left in 71 s, for a bucket whose reads took 100 ms. A replay then took 0.3 s, and a new key got `REVOKED` in 0.1 s,
each at the first try. Beside ten of its workers, all 37 replays of a small root succeeded.

## One path for all that is read

The archive used to answer a call by itself, in a second copy of the decision's control flow. Now a decision notes which keys it lacked, the leader fetches those,
and the operation is screened again, as after a search of the store (`sink/fetch.go`).

## What it does not do

A root that left before version 6 has no index, and is still read extent by extent. Its runs are gone, so an index would take the sort that this design avoids.
