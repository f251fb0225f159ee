# Sealing finished carriers

## The problem

A root's 10,001st spawn was refused for good, even if every carrier had finished. An agent with a carrier for each call got there within an hour.
[The design of stops](stopping-one-carrier.md) had a model of the remedy: stop many finished carriers at once, and then forget them.

The model leaves out four things that grow with a root's carriers. Each needed a decision.

## The names

A job that is delivered again must get its first carrier. So every spawn must know whether its name was ever used.

| option | verdict |
|---|---|
| the names are only in the archive | Every new name needs a read of the store, so no spawn works while the store is down. A cluster with no archive cannot seal |
| a short fingerprint on the disk, whose match starts a read of the archive | It saves about half the bytes below. A redelivered job then needs the store, and a cluster with no archive needs a second mechanism |
| 16 bytes of SHA-256 on the disk, with the ordinal, kind and scope | Chosen. No spawn under a live root reads the archive, so a store that is absent, down or damaged changes nothing |

Only the last was built. The names' text moves to the archive with the seal, which is a record among the roots. **So no name stays in memory, but the authority's disk grows with them.** The digests also stay after their root has been archived.
A restore does not rebuild them, which is safe because it ends every root.

## The tallies

A root's leaf has a tally for each carrier, and a partition keeps them in memory for a busy root. A stop's leaf also has a digest of its own rows, for which it reads the root's rows from the first.

| option | verdict |
|---|---|
| a seal's leaf covers its rows, and the root's leaf the rest | The root's digest runs over its rows as they come, so it would have to be computed again. Each seal reads the whole history. An export needs every seal's certificate |
| a seal's leaf has only counts, and the root's leaf still covers every row | Chosen. The partition sums the sealed carriers' tallies under the ordinal 0, which no carrier has. No stored format changes, and no seal reads old rows |

This makes the root's certificate stand alone, which the first design did not. The services sign the sum and the set that it is about, so the authority can hide neither an effect nor an unknown outcome among the sealed.
The seals' certificates add only names and each carrier's counts. They form a chain, so the root's record has one link, and no list that grows.

## The set

Sealed ordinals are "all up to N, but for these". The exceptions are the older carriers that are still in the manifest, so the limit bounds them. The shard, the partitions and the verifier share this form.
It also turns an ordinal into a place in the manifest with a subtraction or a binary search.

## When to seal

The first design sealed every 1,000 finishes. But a seal fences, and it costs a certificate, so a root that has room should have none.
A root gets a seal once its sealable carriers are as many as its free places. That one rule leaves a root under half full alone, and still frees single places in a root that is nearly full of live carriers.

With that rule alone, a busy root's manifest stayed between 3,000 and 5,000 carriers. Eight roots with 4,944 each were acknowledged in 6.7 to 9.9 ms, and eight new roots of 300 carriers in 3.3 to 5.0 ms, on 8 cores of a shared machine.
That is about twice as slow. So a root that has had a seal now gets another whenever 2,048 carriers have ended.

## Rules that the model lacks

- **A carrier with an unknown or abandoned outcome stays,** and so do its ancestors. Otherwise a later stop of its parent would be called quiescent.
- **A carrier stays while another stop of it is pending,** since that stop's leaf is made from its tally. A later seal takes it.
- **A step that follows its parent never waits for a seal.** Another root's revoke may be waiting for that step.
- Carriers that were ever shared are not sealed. So the steps of a rebound workflow still fill their root.

## Ten million jobs

A forerunner of `experiments/age` ran ten million jobs under one root, on three local processes with an archive. Each job was spawned, made one effect and finished.
This was one run on a crowded machine, with no cores set aside. Its rate followed the machine's load, from 1,200 to 10,900 jobs a second, so it says nothing about speed.

| | acknowledged | certified | certificate |
|---|---|---|---|
| five new roots of 300 carriers | 6.1, 4.3, 4.1, 4.9 and 4.1 ms | 5.2 to 8.2 ms | 10 kB |
| the old root, with 1,664 listed and 9,998,336 sealed | 6.2 ms | 11.8 ms | 63 kB |

The old root's certificate verified offline. It counted exactly ten million effects, after its first 300 jobs had been delivered again.

| millions of jobs | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| the largest node's anonymous memory, MB | 613 | 735 | 613 | 794 | 747 | 716 | 800 | 1,001 | 874 | 1,081 |

**That is 1.8 times the memory for ten times the jobs, so the run does not show flat memory.** The samples include garbage and caches that were still filling, and no heap profile was taken.
Reading the code afterwards found one leak: the cache of records did not weigh a seal's lists of ordinals, which take 16 kB. It matters most without an archive. It is fixed, and the run was not repeated.

The drill's `long-lived-roots` ran at 4,000 effects a second, with an authority node and a sink node killed, an outage of the archive and a restore. It sealed 182,272 carriers, with no violation and no failed effect.

## Ten million jobs again, with stores and heaps

`experiments/age -loads stamped-jobs` repeated that run with stamped keys, and with a heap profile after each million. The machine had about ten times as many runnable threads as cores, so the rate followed its load, and no time here says much.

| millions of jobs | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| thousands of jobs a second | 4.0 | 1.9 | 2.8 | 4.2 | 4.9 | 6.4 | 7.1 | 8.2 | 2.4 | 11.1 |
| the ledger's store, MB | 14 | 5 | 8 | 14 | 13 | 10 | 26 | 16 | 5 | 22 |
| the shard's store, MB | 22 | 46 | 72 | 101 | 122 | 150 | 187 | 209 | 246 | 274 |
| live heap, MB | 75 | 125 | 131 | 118 | 149 | 158 | 132 | 137 | 133 | 194 |
| resident memory, MB | 466 | 405 | 451 | 505 | 625 | 655 | 731 | 823 | 740 | 1,018 |

No job failed, a thousand were delivered again and got their first receipts, and the certificate counted ten million effects. The old root was acknowledged in 7.4 ms, and new ones in a median of 6.8 ms.

- **The ledger is flat, and the shard is not.** An emptied node copied 0.4 MB of the ledger after the first million, and 0.3 MB after the last. It copied 30 and 299 MB of the shard, which is 30 bytes for each job.
  Those refills took 29 s and 7.5 s, which shows only the machine's load.
- **Memory missed the goal of 1.2 times again.** The profiles show no large leak. Most of the last heap is buffers, and writes that wait for a checkpoint. The store's filters took 16 MB at five million names, and were gone at ten, since they have a limit.
  The seals' tombstones grew to 4 MB. The collector's headroom follows the rate, which may explain much of the resident memory, but the slow ninth million still had 740 MB. A run at a steady rate must settle it.

The digests cannot simply go. To tell a new name from every old one takes some bytes on the disk for each, or a read of the archive for every spawn. Only names that carry their time, as keys can, would escape both.

## What the simulator found

- A manifest that was read back from the disk was numbered without its sealed set. A redelivered job got another job's carrier.
- The same happened when a manifest was cached just as its root became a tombstone (seed 5500000016).
- A root had listed a carrier for a rebind that the seal then overtook. Its revoke waited for ever for the birth root to let go (seed 5500000019). A sealed carrier now counts as drained.

After those, one of 1,000 seeds failed, and no seal was involved. In seed 5500000362 a leader's steady clock jumps 4.5 s, so a declared time ends early. The seed passes without that jump.

## A second reading

**The jumping clock.** A script reproduces it with one request and one jump. No node can tell a jump of its steady clock from time that has passed. Counting only short steps would ignore a large jump, but not several small ones.
So the fault lay outside what a declared time can promise, and docs/promises.md had only hinted at that. It now states the assumption. The simulator keeps the fault and its checker, and a jump now brings the requests under way forward by as much.

Each of these has a test that failed first.

| found | remedy |
|---|---|
| LangGraph's adapters finished a thread's agent after each turn, though its next turn has the same carrier. A seal would have stopped a live conversation | Such an agent finishes with its run |
| An export of two nested stops lost rows. It dropped the narrower stop, but the wider one lacks the carriers that were sealed between them | An export skips repeated carriers, and not whole stops |
| `verify --ledger` exited 0 for any rows beside a seal's certificate, which has no digest of rows | It is refused |
| `certificate --seals`, and a bundle of a root and its seal, counted sealed effects twice: 6,133 for 3,072 | Seals stay out of the sum |
| A rebind with steps got `TOO_LARGE` from a full root that was about to be sealed | It gets `OVERLOADED`, as a spawn does |

These attempts found nothing:

- On three processes, two roots with room for 64 carriers ran 6,168 jobs, each with a child that outlived its parent's finish. After each job, a random old one was delivered again. Each node in turn was paused, killed, and given an empty disk.
  Every delivery got its first carriers and receipt, also after its root was revoked. The certificate, its 156 seals and the ledger verified, before and after a restore.
- A sealed step, and a sealed job of a rebound parent, keep their names and answers when the parent moves on and their root is revoked.
- A sealed carrier's row that a person had settled verifies with its note.

Four mutants of stops were caught only by random seeds, and two of them no longer by the seeds in their hints. Each now has a script.

## The independent check

It could not meet a seal, since its roots had room for 10,000 carriers. They now have room for 64. One more story runs 120 jobs and children under a root, beside the other stories, and keeps sending effects for those that have finished.
Nobody asks for a seal, so the story learns of them from the certificates of stops. The judge takes a seal's set from its certificate, and asks the history whether each of them was free to be taken.

Eight clusters met 128 faults, 93 seals of 2,434 carriers, and 845 sealed jobs that were delivered again. They had no violation.
The reader of certificates was written from the format's page, and got the digest of a stop after a seal wrong. The page had not said that an empty set is hashed too, and now does.

With the race detector, two clusters ran out of time on the same overloaded machine, and broke no other check. The check as it was before ran beside the second, and ran out of time too.

The judge's tests plant 26 violations. Five of the simulator's mutants were also built into the real program, for one cluster each:

| mutant | what the check said |
|---|---|
| `seal-unfinished` | a seal took carriers that had not ended |
| `seal-above-live` | a seal took a parent and left its child |
| `seal-forgets-name` | a name gave two carriers |
| `seal-forgets-fence` | effects came after the seal |
| `seal-in-doubt` | At first nothing, since no job had happened to lose an outcome. Each story now has one that does, and the root then never got its certificate |
