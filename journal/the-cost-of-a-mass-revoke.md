# The cost of a mass revoke

## The problem

36,000 roots at once should be acknowledged in 0.5 s and certified in 2. On 32 quiet cores they took [about 2 and 5](the-steps-of-a-revoke.md#a-mass-revoke).
Four changes make each root cheaper, and change no format and no rule. Three of them are in the product. **They are too small to meet either goal.**

The runs here are cuts of `whole-fleet`: 9,000 of 10,000 roots, with 10,000 effects a second. They had 7 cores of a crowded machine, whose load average was 50 to 400.
Identical runs differ by half, so they show the order of events better than any gain.

## The timeline

In one run before the changes, half of the roots, and then all, had taken each step after this many seconds.

| | half | all |
|---|--:|--:|
| cut | 0.7 | 1.3 |
| every fence is confirmed | 1.3 | 1.7 |
| acknowledged | 1.5 | 4.3 |
| the evidence is committed | 3.8 | 4.9 |
| the operator has the certificate | 4.1 | 5.6 |

The cores were 94% busy throughout, and the profile is flat. Of the authority's time, certificates took about a fifth and the collector an eighth.

## The changes

| change | what it gains by itself |
|---|---|
| A packed certificate's findings are counted, but neither kept nor given ids | `BenchmarkRender`, one run: 404 to 348 µs, and 56 to 46 kB |
| A shard passes signed leaves on as bytes. It had decoded each, and encoded it again on its own goroutine | the same run: 348 to 326 µs, and 242 to 194 allocations. `BenchmarkMassRevoke`, which leaves out the decoding, shows no gain |
| Not kept: a table keeps each key's hash. Growing its Go maps hashed every key again, which was a quarter of a fence's time | `BenchmarkMassFences`: 2.5, 3.0 and 3.6 µs for a fence became 2.4, 2.5 and 2.7 |
| A sink reads plain fences and grants in place | the same runs: 1.7, 2.1 and 1.9 µs. Without the new table, 2.4 and 3.2 became 2.6 and 2.9, which is no clear gain. Six later pairs without it all gained: 3.3 to 3.5 µs became 2.5 to 3.0, with a third fewer allocations |

The sink's reader is written by hand, since a generated one would keep unknown fields where a replica must refuse them.

The whole cut then ran alternately with none and all four of the changes, on three seeds. No run broke a promise or failed an effect. In the third older run, a new leader took over some revokes.

| | before | after |
|---|---|---|
| the authority's user time, s | 15.9, 15.5, 15.5 | 17.0, 12.1, 13.6 |
| the sinks' user time, s | 8.3, 7.7, 7.0 | 7.8, 5.5, 6.8 |
| all acknowledged, s | 4.4, 6.6, 6.4 | 7.1, 4.8, 3.7 |
| all certified, s | 5.6, 7.7, 6.4 | 8.9, 5.3, 4.6 |
| live p99, s | 0.26, 2.6, 0.75 | 2.8, 0.42, 0.20 |

Two pairs are better and one is worse, so these runs prove no gain.

## The new table pauses as it grows

[It](../experiments/mass-revoke/table-hashes.patch) doubles all at once, where a Go map grows in steps. We filled one table with new keys, and timed each 64 writes by the thread's CPU clock, in three alternate runs.

| keys | longest 64 writes with Go's maps, ms | with the new table, ms |
|--:|--:|--:|
| 40,000 | 1.3 to 3.2 | 3.9 to 5.7 |
| 270,000 | 3.0 to 3.3 | 33 to 40 |
| 1,100,000 | 3.6 to 5.1 | 105 to 234 |

A written key also took a fifth more memory, and reads were no faster. The table saves about 0.4 µs of a fence, or 15 ms for each partition when 36,000 roots are revoked.
But its pause is on the goroutine that applies fences, so any single revoke may meet it. Tables therefore keep their Go maps.
A Go map whose keys are the hashes saved about half as much: in four runs a fence took 2.1 to 2.3 µs, against 2.3 to 2.5 with maps of strings and 1.7 to 2.3 with the new table.

## The last acknowledgements wait for questions that time out

In all six runs, the last acknowledgement came 1.8 to 3.3 s after the last confirmed fence. The late roots had rebound carriers.
A shard must ask the holder's shard whether that root is live, and gives up after about 300 ms. Once leaves and evidence fill the shards, such questions time out and are asked again.
Each run lost the answers about 360 to 2,800 holders, and its last acknowledgement came under 0.9 s after the last of those.

[A patch](../experiments/mass-revoke/longer-timeouts.patch) gives the question 1.5 s, and a call for releases 3 s. It ran with the same seeds, after the other runs and not between them.

| | with the four changes | and the patch |
|---|---|---|
| answers lost | 2,802, 888, 633 | 0, 0, 0 |
| the shards have acknowledged all, s | 6.6, 4.7, 3.6 | 3.8, 1.9, 3.2 |
| the operator has heard of all, s | 7.1, 4.8, 3.7 | 4.8, 3.4, 3.4 |

**It is not in the product,** since a paused leader could then cost a single revoke five times as long. [A second patch](../experiments/mass-revoke/leeway.patch) avoids that, by adding 1 ms for each pending revoke.
We expected a large gain from either. But the whole workload on a machine of 32 cores that ran nothing else showed none from the first, so the second was left out untimed.
The three programs ran in turn, with the seeds 95200 to 95202. A † marks a run that the host crowded, going by its waits for the processors.

| | all acknowledged, s | all certified, s | live p99, s |
|---|--:|--:|--:|
| commit 43f99e6d, before the changes | 3.6†, 2.4†, 2.1 | 8.2†, 7.2†, 4.7 | 0.85†, 0.36†, 0.27 |
| commit 552f3760, with them | 1.6, 1.7, 5.2† | 4.3, 4.3, 6.4† | 0.54, 0.57, 1.6† |
| that, with the longer timeouts | 1.6, 2.0, 2.0 | 4.4, 4.9, 4.6 | 0.63, 0.61, 0.62 |

The patches may still help a crowded machine, such as that of the run with 5.2 s.
The live p99 is worse than before, and so is the generator's lateness: 0.42 s against 0.17. The drill's [retries had changed too](overload-with-punctual-retries.md), and we did not part the two causes.

## Wrong guesses

These runs had one shard, which then has as many roots as in the whole workload. As it was, it acknowledged all in 1.3 and 1.7 s, and certified them in 4.1 and 5.4.

- **That the window for evidence sets the pace.** With 2 MiB in place of 512 KiB, the times were 1.9 and 1.6 s, and 5.2 and 4.7. It may still matter with idle cores.
- **That leaves give way for too long.** When they never did, the times were 2.6 and 2.2 s, and 5.9 and 5.4.

## Left as it is

- After a silent stream, the Go client waits up to a second for certificates before it asks about the other roots again. Up to 17 streams of a run went that way.
  That probably explains why the operator heard a second after the shards in the first two runs with the patch. The third had no such stream.
- Nodes made 2 to 6% more certificates than there were roots, and 20% in one run. The likely cause is that they sign unasked what a stream has not reached within a second.
- One node still makes all the certificates of a `RevokeAndCertify`.
