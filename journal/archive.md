# History leaves by the root, and a group's leader moves it

## Problem

A partition's replica gained 65 to 78 bytes for each effect, and a shard's 15 kB for each revoked root, for ever. At 150,000 effects a second that fills
any disk in days. Whatever leaves must still give the same answers: a replay its first receipt, a certificate its bytes, and a revoked root `REVOKED`.
The store that takes it may be slow, down or wrong, and no revoke may wait for it.

## What makes it safe

**Only an ended carrier's key is ever in the archive.** A root's rows leave a partition once every carrier that has one has ended. So what is found
there can only choose between "replayed" and "revoked", and never starts an effect. If the store does not answer, the call gets `UNAVAILABLE`.
A live carrier's effect pays one nil check without an archive, and one append to the open batch with one.

A pack is read back before its location is committed, and the tombstone keeps 12 bytes of the item's SHA-256. The store needs only put, ranged get and list.
Conditional writes would have been simpler for ownership, but stores differ most in those, and a directory on NFS has its own rules.

## Options

These were weighed on paper. Only the first of each pair was built.

| question | chosen | the other, and why not |
|---|---|---|
| Who reads the store? | The group's leader, in jobs that it polls. The simulator runs the same code against a failing store. | The API's handlers, as first designed. Every API would need the rules of replay, and the simulator would not run them. |
| A late spawn, rebind or `Reauthorize` meets a tombstone | The leader *recalls* the record through the log, and the usual code decides. It leaves again later. | An overlay that only the leader has. `Apply` decides these on every replica, so each rule would exist twice. |
| A revoke names an archived root among live ones | It gets a `brief` entry from the tombstone. | Reading the archive, which makes a revoke wait for the store. |
| Another root's revoke waits for a carrier's release by an archived root | The tombstone answers. It keeps which carriers have an abandoned permit. | A recall, for the same reason. The mutant `RELEASE_NEEDS_ARCHIVE` is that design. |
| The audit log's index of terms | It stays on the nodes, and events leave in blocks of 1,000. | Archiving it. Its layout differs between replicas. |

## Two packs with one name

A pack's name is 64 bits of its SHA-256, and the later of two with one name replaced the earlier. At one pack a second, that is 3 in 100,000 for a group's first year.

| option | cost |
|---|---|
| 128 bits | 8 bytes in every tombstone, which takes a partition's from 62 past the goal of 64 |
| The leader's term and a counter | Rolled-back disks use both again, and would replace packs before the rollback is noticed |
| **Look first, and pad the pack until its name is free** | One more read for each pack. Only this was built |

An object whose content does not hash to its name is damaged, and is replaced. A loss now takes a collision and, in that same upload, a wrong answer from the store.

## Deleting freed nothing

Rows are in Pebble's blob files, and each file has chunks of every root that was busy at one checkpoint. With rewriting off, one live root kept the whole file.
A test that deletes 49 of 50 roots went from 20.6 to 21.8 MB. With rewriting at a quarter of garbage, it falls below a quarter of its size.
A root's chunks go in one range delete. Without an archive there is no garbage, so nothing is rewritten.

## Figures

**Disk and memory.** The drill ran one service and one shard for 12 minutes, at 20,000 effects a second. Of 2,000 roots of 100 carriers, 80 ended and were replaced each second,
and left after 2 s. The table has the means of all six nodes together, of which about 450 MB are logs. Without an archive, the 14.4 million rows would take about 3 GB.

| minutes | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 8 | 8 to 10 | 10 to 12 |
|---|--:|--:|--:|--:|--:|--:|
| disk, MB | 505 | 799 | 847 | 913 | 973 | 929 |
| memory, MB | 1,227 | 1,642 | 1,857 | 2,004 | 2,049 | 2,138 |

Memory had not quite levelled off. In heap profiles of another run, what grew was the caches of root records, which stop at 32 MiB for each replica.
The run shared its cores with builds, and 0.2% of its effects failed, in the seconds when the generator was starved too. So it says nothing of latency.

An ended root leaves 62 bytes at each replica of its partitions, before compression, with an id of about 15 bytes. At its shard it leaves about 135: 65 of tombstone,
60 in the index of lists, and 10 in the audit log's. That misses the goal of 64. At 83 revokes a second, a year is 160 GB for a partition's replica, and 350 GB for
one copy of all shards. The archive took 180 bytes for each effect, since it has each row twice, and each manifest three times.

**A storm**, of 1,700 revokes in 20 s among 6 million carriers and 100,000 effects a second, on 18 cores. Roots left after 2 s. Two pairs of runs, in opposite orders and on different commits:

| p99, ms | without | with | without | with |
|---|--:|--:|--:|--:|
| acknowledgement | 14.0 | 13.1 | 8.3 | 9.5 |
| certificate | 18.6 | 15.7 | 10.5 | 11.4 |
| live effects | 18.6 | 14.3 | 13.3 | 13.4 |
| CPU for each effect, µs | 74.4 | 75.9 | 65.2 | 65.8 |

The archive costs 1 to 2% of CPU. Its effect on a p99 is less than the runs differ by, so two pairs cannot show that it is within 10%.

**Reads from SeaweedFS** on the same machine, of 300 roots of 400 rows, each read once: a replay took 8.6 ms at the median and 20 ms at p99, and a certificate 5.3 and 20 ms.
A second run, on busier cores, had p99s of 32 and 42 ms.

## Wrong guesses

- A root seemed free to leave when the carriers born under it had ended. One that was rebound through it still needs its rows, and so does a carrier that
  gives up a permit after the fence. Both are mutants now (`DROP_HELD`, `TOMBSTONE_FORGETS_GRANTS`).
- The simulator's check that replicas catch up assumed a log that stops growing. With an archive, a leader seals a batch every few seconds for ever.
  One seed in 2,000 then sent snapshots without end, since it had drawn a leader that may keep no log for them. The draw got the blame at first, and was narrowed.
  But that leader dropped the entries after a snapshot which it was itself sending. It now keeps 4 KiB of them even with no room, and the draw is as it was.
  The defaults keep 2 MiB always and 2 GiB for snapshots, so the archive's own entries never starved a real one. Traffic of more than 2 GiB during each transfer still can.
- Reading the archive's claim before each write seemed to rule out an unmounted directory. The independent check unmounted one between the two. The pack went to
  the node's own disk and read back whole, and three roots lost their rows. The claim is now read after the write too.
- The first runs against SeaweedFS timed out, and its growing of volumes got the blame. A new server takes one write, and then holds a later one until it is 15 s old.
- A soak of 100 s showed disks that did not level off. Pebble compacts after 16 checkpoints, and the run had made about that many.

## What it did not do

[A later design](moving-live-rows.md) moves live rows too.

**The rows of a live root stay**, and so do its upstreams' answers. So does an ended root while a carrier that it held runs under another: one carrier that is
rebound from run to run keeps them all. Both need a live carrier's key to be in the archive, and then the rule above no longer holds. It would take:

1. a replicated filter of each root's archived keys, at about 2 bytes each, which covers failed rows too;
2. on a hit, a lookup by the leader before it proposes, and the archive's position in the entry, so that `Apply` can refuse a stale one;
3. `UNAVAILABLE` for about one new effect in 2,000 while the store is down, because of the filter's false hits;
4. tallies and digests that go on from a stored state, and a ledger index that can drop a root's oldest rows.

A mistake there repeats an effect, and it puts the store on the path of live effects.

