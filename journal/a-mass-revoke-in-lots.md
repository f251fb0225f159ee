# A mass revoke goes in lots

## The problem

A shard took every cut of a mass revoke at once, and then wanted every leaf at once. So all else waited in the same queues.
On 32 cores, a lone revoke beside 10,000 others took 2.7 s to certify, against 24 ms before them. On two cores, leaders changed and live roots got `STALE_VIEW`.
With 64 services, authority nodes took twice their memory limit.

**Lone revokes are now over ten times quicker beside a mass revoke at the median, and no live root gets `STALE_VIEW`. The mass revoke itself is hardly quicker, and every goal for its times is still missed.**

## Where the time goes, and the limit

These are profiles of a cut of `whole-fleet` with 9,000 roots, on 8 crowded cores. Each figure is CPU for one root, over all replicas, and some are sums of several functions.

| until the acknowledgement | µs | afterwards | µs |
|---|--:|---|--:|
| the cut, on three replicas | 60 | twelve leaves, made and signed | 160 |
| the leader's deliveries and reports | 60 | the evidence, on three replicas | 200 |
| 36 fences: twelve services on three replicas | 60 to 100 | the certificate, of which signing is 108 | 340 |
| | | decoding, sending and the collector, about | 400 |
| all, about | 200 | | 1,100 |

With 22 free cores, 36,000 roots could thus be acknowledged in 0.33 s, and certified in 2.1 s. A shard's leader alone takes 32 µs for a root until the acknowledgement (`BenchmarkMassRevoke`), which is 0.29 s for its 9,000.

But the workload brings more than revokes. Each root has six carriers that race its cut within 5 ms, and six that are rebound within 100 ms: 216,000 of each.
The races are 1.4 s of the fleet's whole load. Rebinds took about half of the authority's CPU until the acknowledgements, and a shard had 25,000 waiting when its first cut came.

## The design

No format changes, and no rule on which an acknowledgement rests. Only the leader's order of work does.

- **Cuts follow the fences** (`bulkcuts.go`). A feed is applied in order, so no priority can take a lone fence, or a view's renewal, past the fences before it. The feed itself must stay short.
  A cut of over eight roots enters the log in lots of about 64 roots. Two lots are under way at first, and up to 16 while they do not queue. No lot waits over 750 ms, and none waits long for a slow partition.
  An earlier prototype paced cuts by their certificates, which took the median acknowledgement from 1.1 to 3.8 s.
- **Leaves are pulled in lots of 512 KiB** (`bulkleaves.go`), from all partitions together, once their roots have drained. The next lot waits for the last one's calls, for the log, and for a store or a follower that is behind.
- **A shard rests between lots while its threads wait for cores.** The rest grows with the cube of the ratio of waiting to running, which Linux reports, up to about 320 ms.
- **Lone revokes have their own queues** for leaves, evidence and signing. A request for one root's certificate takes that root out of its lot.
- A selector's pages only name their epochs, and a short call about many epochs no longer waits 300 ms to explain its permits.

## On 32 cores

[`run.py`](../experiments/mass-revoke/run.py) ran 12 s copies on a machine that ran nothing else. *Old* is d8cc11fb. *Square* is 4d231a79, whose rest followed the square of the ratio. *New* is d972d7f4.
The later two also have other changes to the sinks, the edges and the rounds, and had [a timeline](../experiments/mass-revoke/timeline.patch) compiled in. A † marks a run in which the host withheld over two cores on average.
Pairs are the median and p99, in ms. No finished run broke a promise, changed a leader or gave `STALE_VIEW`.

| 10,000 roots, `real-fleet`'s mix at 80,000 a second | acknowledged | certified | lone certificates: before | in the first second | in the next three | failed effects |
|---|--:|--:|--:|--:|--:|--:|
| goal | 500 | | | twice the p99 before | the same | 0 |
| old | 979; 1,760 | 2,470; 3,600 | 24; 74 | 2,730; 3,540 | 920; 2,570 | 8,759 |
| old† | did not finish its audit in time | | | | | |
| square | 1,520; 2,240 | 2,520; 4,480 | 19; 48 | 246; 1,180 | 130; 924 | 4,064 |
| square | 987; 1,340 | 1,970; 2,940 | 25; 49 | 210; 530 | 80; 295 | 4,681 |
| square | 831; 1,320 | 2,000; 3,050 | 22; 63 | 183; 525 | 72; 329 | 3,952 |
| new† | 901; 1,120 | 3,880; 6,280 | 21; 55 | 192; 451 | 62; 191 | 3,551 |
| new | 772; 1,020 | 1,810; 3,140 | 11; 24 | 154; 403 | 31; 133 | 44 |
| new | 789; 1,090 | 2,040; 3,950 | 17; 40 | 195; 399 | 42; 137 | 611 |

| `whole-fleet`: 36,000 roots at 150,000 a second | acknowledged | certified | lone certificates: before | in the first second | in the next three | failed effects |
|---|--:|--:|--:|--:|--:|--:|
| goal | 500 | 2,000 | | | | 0 |
| old | 1,500; 2,280 | 3,860; 5,190 | 11; 18 | 4,450; 5,070 | 2,410; 4,100 | 0 |
| old | 1,130; 1,800 | 3,130; 4,330 | 9; 17 | 3,490; 4,250 | 1,570; 3,200 | 0 |
| square | 1,440; 1,950 | 3,960; 5,770 | 10; 17 | 269; 1,070 | 140; 821 | 0 |
| square | 1,650; 2,430 | 4,590; 6,090 | 11; 22 | 212; 1,450 | 184; 1,300 | 0 |
| new† | 2,070; 2,990 | 5,130; 6,860 | 10; 19 | 319; 2,370 | 253; 2,160 | 0 |
| new | 1,210; 1,600 | 2,770; 4,260 | 9; 14 | 195; 725 | 71; 574 | 0 |

## Each step, on few cores

| step | 40,000 roots on two cores | 15,000 roots at 64 services, with 300 MiB: the largest authority node |
|---|---|---|
| before | `STALE_VIEW` and elections | 544 to 625 MiB, in an earlier run |
| a fixed window of 512 cuts, and lots of leaves | not run | 404, since lost confirmations each fetched a leaf at once |
| those leaves in lots too | not run | 389, since a partition that gave no leaf for 5 s ceased to hold lots up |
| such a partition lets one lot pass each second; rests | 235 `STALE_VIEW`, and the terms rose by 92 | under 310, in one run |
| small lots of cuts, whose number adapts | none in three runs, and one election | 360 and 408, as checkpoints fell behind |
| lots wait for the leader's store | not run | 385, on a node that led fewer shards |
| and for the followers; longer rests | none in three runs, and no election | 342, 301 and 295 |

With the fixed window, one core took 28 s over 20,000 roots and left their outcome unknown. With small lots it acknowledged them in 8 s, and no other call took over 0.7 s.
A service that goes down now also leaves more acknowledged roots without a certificate until it returns, since their leaves are fetched later.
The other price is the rests: on four crowded cores the 64 services become final at about 200 roots a second, against 500 with shorter rests.

## Wrong guesses

- **That fences should be packed for a whole log.** Applying one takes 2.7 µs on each replica, and carrying it far less. Packing needs a new format and would save only the second, so it was not built.
- **That a window of cuts costs nothing.** Rebinds passed the waiting cuts, and twice as many succeeded: 8,500 against 4,100, in single runs. Each then needed a grant and a release. A rebind now waits for a cut of its root that came first.
- **That a fence which meets an open permit needs its root's leaves at once.** That was a third of the roots. The partition sends that one leaf by itself.

## What stands in the way

1. **The first second belongs to the races and rebinds.** In the timelines a shard cuts only 200 to 550 roots in its first 200 ms, although its turns are short. Up to 1,100 grants are ahead in the feeds, and we infer that the sinks are busy with the racing effects.
   The failed effects were nearly all refused by the edges, or found no free connection. The next thing to try is to pace grants by the feeds too.
2. **The operator hears 0.3 to 0.5 s after the shards.** The timeline starts only at the first cut, and we did not divide the rest between the way there and the way back.
3. **Certifying costs 1.1 ms a root,** and no function has over a tenth of that. Two seconds for 36,000 needs every free core, which is what lone revokes must not lose.
4. **The sinks pass their limit** in the case with 64 services, with up to 383 MiB for a container of 353. That was not studied.

## What a second reader found

[The independent check](independent-check.md#mass-revokes-and-an-upgrade-under-faults) found no wrong answer in revokes of up to 2,400 roots under faults.
The test that a leaf which an acknowledgement needs comes first had gone with the old queue, and the other tests of mass revokes passed without that rule. It has a test again.
