# External effects in batches, and the client's linger

## The problem

An external effect took a goroutine and three round trips: admit, check and settle. Two layers of batching in the API put the goroutines
back together at each step, on top of the client's and the leader's. It cost about twice an atomic effect, and with all twelve services
external [up to a quarter of the effects failed](hot-path.md#external-effects).

Unless it says otherwise, a figure is one run on a quiet 32-core EPYC, of a workload cut to 13 s and 20 carriers a root, at 150,000 effects/s,
with the generator on the same machine.

## The admission is the check

The check was never a safety rule. In `model/fence.pml` a holder may act at any time while its permit is open, and P1 holds because the
acknowledgement waits for open permits. The check only makes it less likely that a call starts behind a fence or on a stale view.
The leader answered it from its own state, with no quorum, one hop away from the holder.

So the leader now makes the same check just before an admission's answer leaves, and sends the result as `proceed` (05da651). That is the old
exchange with no time between its two halves, and the answer is as fresh on arrival. The model needed no change. Two things would have made it false:

- **Taking "admitted" for "checked".** A holder whose first answer was lost gets its permit again, also after the fence. The mutant `admission-not-checked` does this.
- **A result that waits at the leader** for the rest of its request. Only results that leave at once are checked.

## Batches stay batches

`guard.Pipeline` (97a54bd) admits a stream's batch in one request, hands the upstream a batch, and settles whatever has ended together.
An effect that needs a retry leaves its batch and takes the rest of `Do`'s steps, so each rule is written once, and the guard's table of races runs both ways.
The API's own batchers are gone. An upstream that blocks still needs a goroutine for the act alone.

`BenchmarkCommit` in `internal/server/front`, with scripted leaders and batches of 256, on a machine at a load of 70 to 80:

| | CPU µs | allocations | requests to a leader, for each effect |
|---|--:|--:|--:|
| atomic | 3.1 | 2 | 0.008 |
| external, before | 30.3 | 32 | 0.049 |
| pipeline, blocking upstream, first version | 25.0 | 33 | 0.44 |
| the same, yielding once before it settles | 14.6 | 22 | 0.061 |
| pipeline, `BatchUpstream` | 10.2 | 19 | 0.016 |

The first version repeated an old mistake: Go runs a new goroutine ahead of those that are ready, so nearly every settlement left alone.

## Settlements share the admissions' entries

An entry costs far more than what is in it. While admissions come steadily, a settlement now waits in the scheduler for the next, unless a
fence comes or has come (a5187de). A caller that waits for its answer also looks steady, and for it the wait is in vain. After two such waits
in a row there is none for 250 ms.

| | CPU µs | disk writes | live p50 | live p99 |
|---|--:|--:|--:|--:|
| all external, settlements at once | 110 | 452,000 | 12.8 | 32.5 |
| all external, shared | 100 | 380,000 | 11.8 | 27.9 |
| the storm, at once | 84 | 392,000 | 6.8 | 16.8 |
| the storm, shared | 83 | 377,000 | 6.7 | 19.1 |

We expected to pay for it in latency. With one disk under everything, fewer syncs gave that back.

## The client's linger

| the storm | CPU µs | disk writes | live p50 | live p99 | acknowledgement p99 |
|---|--:|--:|--:|--:|--:|
| 2 ms | 95 | 442,000 | 7.2 | 17.5 | 17.2 |
| 3 ms, as it was | 83 | 377,000 | 6.7 | 19.1 | 15.8 |
| 4 ms | 74 | 331,000 | 7.1 | 17.8 | 15.5 |
| 4 ms, with every partition's batch on the same tick | 76 | 328,000 | 7.2 | 18.7 | 16.1 |
| 5 ms | 71, 69 | 292,000, 297,000 | 7.9, 7.8 | 19.9, 18.4 | 18.7, 13.7 |

The machine's first run, at 3 ms, is left out: it took 100 µs, with a live p99 of 47. **No linger meets the goal of 12 ms**, since the tail does not
follow it. So it is 5 ms, which saves a sixth of the CPU for 1.1 ms at the median. The guess that batches on one tick would share syncs was wrong, with a process for each node.

At 5 ms, all-external took 86 µs, which is 1.25 times the storm, with no failed effect. Its live p99 was 29.6 ms, so **the goal of 25 is missed**.
A commit takes about 4.5 ms at the median under this load, and an external effect makes two. `slow-upstreams.json`, at 3 ms, had a live p99 of 17.3 and no failed effect.
The busiest leader's profile, taken on a starved machine, is flat: applying 29%, checking and sorting calls 13%, allocation 11%, collection 8%.

## vtprotobuf

Three protobuf paths were written by hand (they are in aab6f5d). The middle of three runs, on one core of a busy machine, in ns for each item of 256:

| | by hand | vtprotobuf | protobuf |
|---|--:|--:|--:|
| read a batch of commits | 143 | 155 | 520 |
| read a page of the ledger | 272 | 153 | 553 |
| write one commit | 121 | 130 | 216 |
| write a batch of answers | | 61 | 339 |

It is as fast, so it replaced them (dc94b82), and writes the answers too. Generating for the whole API made 41,000 lines; for these messages alone it is 5,800.
It does not check that text is UTF-8. The Sink API checks each call's text anyway, so a bad key now fails its own call and not the whole stream.
