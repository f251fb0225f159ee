# Reads of recent things read no history

**Problem.** With 3 million dead roots, listing live or pending roots read every root, and `audit --since` every event. A shard's caches
were bounded by count, so dead roots of 10,000 carriers kept 5.8 MiB of heap each. And a forced root stayed in the set that selectors
match, which made every later revoke by its label `FORCED`.

**Roots.** A shard already stored two sets, of the roots that are not acknowledged and of the pending ones. Lists now use the smallest set that
covers their states, and a selector leaves out forced roots, so nothing had to be migrated. My guess that this was enough was wrong: it was fast on a
cluster at rest, and missed 200 ms just after a mass revoke. A scan of a table sorts all of its unsaved writes and passes over deleted keys;
I did not find out which of the two cost more. The sets are now also kept in memory, in a B-tree.

**Audit.** A binary search by time needs no index, but clocks jump, and it would silently miss events. A running maximum is safe, but one clock
that was years ahead would make every later query read all that followed. So each block of 1,000 events has its own latest time. A store without
that index gets it at its first start, from one pass over its events.

**Figures.** `experiments/deadroots` on `rootfence dev` with 4 shards, on one shared 32-core machine. It has 3 million revoked roots without
carriers, 6 million audit events and 20 live roots. Each figure is the worst of five calls through the Go client, over all pages. The first row is
one run of the command line.

| program | data | load average | live | pending | audit since | revoke by label |
|---|---|--:|--:|--:|--:|--:|
| 378a15c | its own | | 27 s | | 6 s | |
| scanning the sets (0019c8d) | from 378a15c, at the first start | 11 | 5 ms | 5 ms | 11 ms | 19 ms |
| the same | its own, just after the last revoke | 60 | 305 ms | 208 ms | 27 ms | 144 ms |
| the same | 45 s later | | 8 ms | 13 ms | 4 ms | 16 ms |
| **sets in memory** (acc1cb9) | its own, just after the last revoke | 149 | 7 ms | 4 ms | 36 ms | 14 ms |
| **the same** (7b2b50c) | from 378a15c, at the first start | 175 | 80 ms | 13 ms | 74 ms | 65 ms |

The first start on the old data took 3 s at a load average of 11, and 18 s at 175.

**What still reads history.** A filter over acknowledged roots, such as `certificate --label`, reads every root. A selector reads every live root. An index by label would cost each `CreateRoot` up to 33 more keys; it was not built.

**Caches.** Root records, evidence, pins and the manifests of final roots are now bounded in bytes (`authority/cache.go`).
