# Live roots are indexed by label, in memory

## The problem

A revoke by label or issuer read the record of every live root, 2,048 to a page, and each page confirmed the shard's leadership. Among a million roots that took over a second, during which the agents went on.

## The design

Each replica keeps a B-tree of pairs: the hash of a label or an issuer, and a root (`authority/labelindex.go`). A search takes its candidates from its rarest term, and then checks each record as before.
So a collision costs a read, and never gives a wrong answer.

A replica that starts has read no record, so it holds all its roots as *unfiled*, and an unfiled root is a candidate for every search. A leader files them as it loads them in the background.
Searches are therefore slow for a few seconds after a restarted replica first leads, and never incomplete.

| other option | why not |
|---|---|
| A stored index, as final roots have | It needs a version, a migration of the live roots, and more writes for each root. Its scans would pass over every deleted key until a compaction |
| An index at the leader alone | Every election would bring the slow search back |

## Figures

`go run ./experiments/liveroots`, with 12 services, on 8 cores of a shared machine. Each row is ten revokes of four roots by one label, up to their last certificate, in ms.

| live roots | index | the ten revokes |
|--:|---|---|
| 1,000,000 | none | 1,357, 1,397, 1,427, 1,456, 1,726, 2,056, 1,959, 2,292, 1,807, 1,523 |
| 1,000,000 | in memory | 14, 25, 11, 7, 6, 7, 6, 6, 6, 5 |
| 36,000 | none, and without the stream of certificates | 43, 42, 41, 43, 46, 44, 41, 38, 42, 37 |
| 36,000 | in memory | 16, 12, 11, 9, 9, 11, 11, 9, 10, 12 |

An identity provider's signal still reads every live root. It may ignore case, and it needs the newest root of the whole shard.

## Attempts to make it miss a root

On real processes with 4,800 roots, a revoke by label found all of its 400 under 0.5.0, after each step of a rolling upgrade, after their reauthorization, at once after every node had restarted, and after each node in turn had lost its disk.
A restore was checked only by reading: its nodes start with every root unfiled, as after a restart.
