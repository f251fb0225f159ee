# Cheaper permits, with the same log

The goal was that an external effect costs the nodes 0.6 of what it did in d3020d9e, in a closed loop, with the holder in another process. **It was missed: the ratio is 0.83.** Three local changes were kept. The design in which the leader decides permits is still faster, and is not built.

All figures are from 8 cores of a shared, crowded machine that drifts by a quarter. Builds alternated, and ratios compare medians. The load was 12 external services, 4,000 roots and 6,000 effects in flight. The drill was patched so that its generator ran the Go guard.

## Where the time went

A profile of the sinks, with shared logs and the guard's callbacks already in place, had no large item. Apply took 30% over the three replicas, and about a third of that was the ledger. Decoding operations took 8%, since each replica decoded an admission three times, or four if it was exclusive. Finding a call's service and checking its key took 4 to 6%. The floor for the whole effect is estimated at 3.6 µs.

## What changed

1. **Each replica decodes an admission once.** The permit remembers where its key ends, and a settlement reads only the fields that a row needs. `codec.Reader.Fields` reads neighbouring fields in one loop.
2. **The three indexes are flat tables** (`hashindex.go`). They find permits by carrier and key, by root, and by twin. Closing a permit hashes nothing. An idle partition also no longer holds 32 KiB for its index of roots.
3. **The Sink API parses a token or a permit once,** and checks a batch's key once for each service, where it used to check whenever the service changed.

A permit still has one form, and is in every index from the moment it opens. So a root's fence, a stop's fence and a suspension see it as before. Neither the log nor the result of Apply changed, so nothing needs a version.

| | before | with 1 | with 1 and 2 | with all |
|---|---|---|---|---|
| `BenchmarkPermits`, ns | 1739, 1825, 1641 | 1544, 1353, 1459 | 1468, 1349, 1282 | |
| the same, exclusive | 2161, 2025, 2363 | 2262, 2025, 2190 | 1345, 1147, 1504 | |
| nodes' µs, six processes, 6 s, profiled | 28.5, 32.2, 32.0, 32.6 | | 28.8, 30.4, 30.0, 28.0 | 25.8, 28.8, 27.8 |
| nodes' µs, three processes, 10 s | 29.8, 23.7, 29.3 | | | 23.4, 24.8, 27.5 |

By itself, change 1 takes a follower's cost to 0.84, and does nothing for exclusive admissions. Change 2 takes it to 0.92 of that, and to 0.61 for exclusive ones. Together they lowered Apply's share of the profile from 30% to 23%. Change 3 gave about 0.95, which is within the noise. All three give about 0.86 in both series, though one pair went the other way. A first profiled run before the changes gave 30.2, and a profiled run of three processes after them gave 32.1, at less than half the usual rate.

## Against d3020d9e

Each run has three processes and lasts 10 s. The last row alternated with the last row of the table above.

| nodes | guard | nodes' µs | ratio | the generator's µs |
|---|---|---|--:|---|
| d3020d9e | d3020d9e | 29.7, 28.2, 32.3 | 1 | 41, 39, 43 |
| with all three changes | today's | 24.8, 24.7, 28.2 | 0.83 | 19, 19, 21 |
| d3020d9e with young permits, a prototype | today's | 21.3, 22.4, 21.3 | 0.72 | 21, 23, 21 |
| d3020d9e | today's | 20.9, 27.1, 24.9 | 0.84 | 18, 22, 20 |

**Under the same guard, today's nodes are no cheaper than those of d3020d9e.** Runs of 6 s of the last row gave 21.6, 24.1, 24.9 and, with profiling, 27.3. So the three changes seem only to have won back what the nodes had lost since that release. The cause was not found. Shared logs, frames and the admission of batches all came in between, and none was measured alone under this load. Touching new heap pages ahead of use (`touchAhead`) took 4 to 21% of today's profiles and 2% of the older one, so part of it may be a warm-up that short runs exaggerate.

## A wrong guess, and what to try next

The guess was that one form with cheaper indexes would get most of the prototype's gain. The prototype is still at 0.86 of this design, though on the older nodes, and writes a fifth less to disk. In it the leader decides the key and its twins, a settlement in the log names only the attempt, and a permit is a slot without pointers whose bytes stay in the log's entry. Followers index nothing until a fence, a list or a checkpoint promotes the permit to the full form. It needs a new entry, predates the stops of carriers, and makes every reader of permits responsible for promoting them. There was no time to make that whole and to test it.

1. Compare both releases' nodes for a minute on a quiet machine, and find the loss if it is real.
2. Put only the attempt in a logged settlement, and find permits by attempt. The leader must first compare the carrier and the key, since a permit's string is not signed. `TestASettlementNeedsItsPermitsCarrierKeyAndAttempt` checks that.
3. Let the leader decide twins, so that followers need only the index of roots.

## A second reading

It found nothing. It covered removal across the array's end, every user of `byRoot.of` and `roots`, the life of a parser, and the fields that `rowAs` reads.
No old checkpoint can have two unanswered twins, because exclusive admissions and their check came in one commit.
