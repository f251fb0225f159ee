# A revoke in two commits

## The problem

The acknowledgement waited for the cut, the fences, a signed leaf from each partition, and an entry that stored those leaves.
A root with a rebound carrier also waited, in a row, for a quorum read at the holder's shard and for an entry of releases. In the storm that is
nearly every root: 2% of 300 carriers are rebound, about half of them in time. The certificate then took one more quorum read.

In a mass revoke a partition made 32 leaves for each call, and the acknowledgements came at that pace. Every step of every rebind was an entry
of its own, in the same queue as the cuts.

## What a revoke costs now

| | before | now |
|---|---|---|
| commits in a row until the acknowledgement, with no shared carrier | 3 | 2 |
| with a carrier that is rebound to another shard's root | 4, and a quorum read between | 3. The read runs beside the fences |
| with an open permit | its settlement more | the same, and never fewer than 3 |
| from there to the certificate | a quorum read | no read. After an early acknowledgement, the entry of evidence, which is already on its way |
| for each root | 2 or 3 entries at its shard | 2 commands, or 3 in a mass revoke, and one more for releases. Commands share entries |
| for each root and partition, before the acknowledgement | a fence and a leaf | a fence, and one or two bytes of a reply. Up to 8 leaves come along |
| for each carrier, at the cut, on each replica | 165 ns | 13 ns |
| for each carrier, in the certificate | 2 to 4 µs and 230 bytes | the same, with about half the garbage |

The times at the cut are from `BenchmarkManifestDigest`: 49 to 54 µs against 3.7 to 4.3 for 300 carriers, three runs each. The first digest spelled out
every carrier's id and services, so that it hashed 48 kB. The second hashes the manifest as it is stored. That still grows with the carriers. A running hash
would not, but would move the work to every spawn, for 4 µs.

## The early acknowledgement, and the next leader

An acknowledgement that is in no log must not be withdrawn by a leader that never saw it. Three designs were weighed, and the last was built.

- **Always commit it,** in a small entry without leaves. That is simple and takes three commits. It is what a root with shared carriers does, and it follows every early one.
- **Acknowledge whenever every partition has drained.** A new leader that finds an open permit still cannot call the revoke pending: the deposed
  leader may hear of the settlement first, and acknowledge. It would have to say "cannot confirm" for as long as the permit is open, which is just when an operator needs to see it.
- **Acknowledge early only on what was true at the fence, told once.** A partition confirms a fence only to the call that applied it, and only if the root had
  no open permit and no unknown or abandoned outcome. So one confirmation of its own, or one leaf with any of those, proves to a new leader that nobody acknowledged early.

That leaves a new leader in doubt while a partition is out of reach. So a leader marks a revoke that it has not acknowledged after a second, or of which it issues a provisional
certificate, and gives up the early way. A leader in doubt must not set that mark. The model needed a third leader to show why: with two, the mutant `SLOW_IN_DOUBT` survived.

## Shared carriers still take three commits

Naming the holder at the cut would have given them two. It was not built, because the name goes stale: a revoke that waits an hour for a permit would say
"rebound to" a root that was revoked meanwhile. Instead the question to the holder's shard leaves with the fences, its answer is used for 100 ms, and the release and the
evidence share an entry. A release may still go unanswered, if its holder is cut in the entry before. The leader then asks in the old way.

So **the storm's roots rarely take the early way**, and its p99 belongs to roots with an open permit at the fence. Two commits are for ordinary roots.

## Rebinds

A shard now has one scheduler for all its commands. At 500 rebinds a second over four shards, that alone batches nothing, because a commit is over before the next one comes.
So for half a second after a cut, a rebind's steps wait for an entry or a fence that is made anyway. Only the adoption's wait can change who wins a race with a cut, so it is the shortest.

These are from storm.json's revokes on 3,000 roots with 3,000 effects/s, one run each, on a busy machine:

| | 3b58218 | 81761ca |
|---|--:|--:|
| the shards' entries a second | 740 to 860 | 290 to 330 |
| the partitions' entries of feeds a second, of which 1,000 have fences | 1,520 to 1,680 | 1,120 to 1,240 |
| CPU of the three authority nodes, in 14 s | 18.8 s | 13.9 s |
| rebinds that came in time, of about 6,000 | 2,978 | 2,752 |

The aim was a third of the CPU, and it is missed. What is left has no peak: 22% is system calls, 14% the Go scheduler, 10% applying, 7% certificates.
Each revoke is still twelve calls and twelve replies, and each rebind two or three.

For a mass revoke, `RebindBatch` replaces 216,000 calls, and the drill now uses it for rebinds that fall due within a millisecond. Its operators also got timers of
their own, where they had queued behind the agents' tasks. Both changes favour the later figures below.

## The goals, which are not shown to be met

No run here had a quiet machine. The load average is given with each, on 32 cores, and all are single runs.

| | 3b58218 or before | after |
|---|---|---|
| storm of 1,000 roots of 100 carriers, 150,000 effects/s: CPU of the authority's nodes | 17.9 s | 10.1 s, with other changes to replication in between |
| 60 roots of 3,000 carriers, 10,000 effects/s, load 55: acknowledged and certified at p50 | 17 and 33 ms | 10 and 20 ms |
| the same, the slowest | 55 and 77 ms | 49 and 78 ms |
| 12,000 of 14,000 roots at once, 30,000 effects/s, load 65: the last acknowledged and certified | not run | 1.6 and 4.3 s |
| 10,000 of 400,000 small roots, an authority node killed 0.1 s later, 150,000 effects/s, load 200 | not run | 4.2 and 8.5 s, and 5.4% of live effects failed. The generator itself ran 0.7 s late |
| 36,000 roots at once on six 8-core machines, at fccc029 | about 20 s | 9.0 and 18.6 s, and 0.4% of live effects failed |

The last row misses its goals of 1 and 5 s by far. Of the authority's 91 CPU seconds in its profile, applying took 19, the collector 13, checkpoints 12 and certificates 9.
Nearly all the acknowledgements came together, at the end. Reading the code gave two causes, and neither was confirmed by a trace. Evidence competed with the acknowledgements
for the shard's goroutine. And a delivery that timed out lost its confirmations, after which its roots waited for leaves at the back of the queue.

So leaves now give way while over 256 revokes wait, except those that an acknowledgement needs, and a large delivery has longer. The shard also stopped looking in its store
for evidence that it knows it lacks. With 12,000 roots at a load of 140 to 150, the last acknowledgement went from 2.7 to 2.0 s and the last certificate from 7.4 to 6.0. That
is within this machine's noise, and it was not run on six machines.

What is likely to remain is the rebinds. Each costs two commands on six replicas and a grant on 36, and the grants are ahead of the fences in the feeds.

### On a quiet machine

All 36,000 roots at once were then run on one quiet machine. The last acknowledgement came after 2.6 to 5.0 s, against 5.7 at 378a15c, and the last certificate after
13 to 16 s, against 10.4. **So the certificates of a mass revoke are slower than they were**, though the two programs were not run alternately, and the drill differs.

A trace of one shard's queues showed two phases. Every revoke was final after 7 to 9 s, and for the last half of that the shard waited for one partition's leaves.
The operator then fetched about 3,300 certificates a second, or 300 MB, with the machine not full. These were single runs, and none was kept:

| attempt | last certificate, p99 |
|---|--:|
| none | 13.3 s |
| A partition sums stored rows at once, and does not wait for the background | 16.6 s |
| A millisecond of leaves in each step in place of twelve, and 256 fetches at once in place of 64 | 13.8 s |

We guessed that the wait for background sums held the slow partition back, and the second row refutes that. What bounds the fetching is not known.
One candidate is the generator, which keeps 3 GB of certificates in memory that it touches for the first time.

## Wrong guesses

- **That batching the entries would be enough for a mass revoke.** On an overloaded machine, the profile of 12,000 roots at once had hardly a cut in it. Adoptions were sent without a bound
  and stood ahead of the cuts. Now 512 carriers at a time go to each shard, and the rest wait where they hold up nothing.
- **That a certificate's cost was its JSON and its signature.** In a benchmark they are 60%. In a mass revoke, the loops that first touch fresh memory cost as much
  as both. The two large tables are now reused: 242 kB of garbage for 300 carriers became 100.
- **That the first mutant for reads without a quorum would be caught.** It served a *live* root from a deposed leader, which no script or seed happened to try. The one that stands serves a pending one.
