# What the fixes of 0.7.0 cost

The [latest comparison of the storm](#the-storm-at-89b0173c) is the last section. The others are of earlier commits.

`bin/rootfence drill workloads/storm.json` ran at 879eaaa3 and at fb90b73d in turn, three times each, on one virtual machine of 32 cores.

| | 879eaaa3 | fb90b73d |
|---|--:|--:|
| CPU for each effect, µs | 47, 47, 47 | 60, 52, 46 |
| a live effect, p99 ms | 28, 28, 43 | 11,400, 38, 167 |
| an acknowledgement, p99 ms | 17, 22, 20 | 88, 30, 63 |
| a certificate, p99 ms | 20, 26, 24 | 101, 35, 75 |
| seconds that the cores waited for their host | 1, 72, 56 | 117, 632, 210 |

`sink-paused` ran once at fb90b73d after its first storm, and `sink-cut-off` after its second, so those two waits cover two drills each.
No drill had a violation or a failed effect. All eight exited 1, because they missed a goal for speed or their generator ran late.

The new code was slower in every pair. But its runs also had the more crowded host, and the generator ran late in its first and third storms.

## On a quieter host

The same comparison was made with fef0b5c8, which also syncs `last-batch` before each answer.

| | 879eaaa3 | fef0b5c8 |
|---|--:|--:|
| CPU for each effect, µs | 44, 44, 47 | 45, 48, 51 |
| a live effect, p99 ms | 29, 20, 97 | 23, 26, 33 |
| an acknowledgement, p99 ms | 18, 17, 25 | 19, 22, 26 |
| a certificate, p99 ms | 21, 20, 29 | 24, 26, 31 |
| seconds that the cores waited for their host | 1, 4, 64 | 1, 5, 10 |

No run had a violation, a failed effect or a late generator, and all six missed a goal for speed. The long stalls did not come again.
Up to that commit, the fixes cost about 1 ms on the median effect, 3 ms on the median certificate, and 2% to 11% more CPU. Three pairs make those figures rough, and the new code always ran second.
`sink-paused` and `sink-cut-off` were not run at that commit.

## Under faults, and through edges

Commit c7ae9576 includes 26bf3dec, with which an edge refuses a call that it could not send within 1 s. It ran in turn with 879eaaa3, three times each and with no warm-up, on virtual machines of 32 AMD EPYC cores.
Each commit ran its own drill, with the file's seed. The first two drills shared one machine, and the third had another.

```sh
bin/rootfence drill workloads/sink-paused.json
bin/rootfence drill workloads/sink-cut-off.json
bin/rootfence drill workloads/real-fleet.json --rate 50000
```

**None of the 18 runs had a violation or a failed effect.** A † marks a run that was late, and so proves nothing about speed.

| | 879eaaa3 | c7ae9576 |
|---|--:|--:|
| `sink-paused`: CPU for each effect, µs | 44, 36, 37 | 42, 42, 41 |
| a live effect outside the fault, p99 ms | 32, 17, 17 | 19, 20, 19 |
| a certificate, p99 ms | 40, 36, 46 | 35, 39, 38 |
| the slowest certificate, ms | 452, 492, 590 | 486, 509, 604 |
| `sink-cut-off`: CPU for each effect, µs | 39, 40†, 40 | 44, 40†, 43 |
| a live effect outside the fault, p99 ms | 19, 19†, 18 | 20, 19†, 20 |
| a certificate, p99 ms | 69, 154†, 109 | 99, 179†, 105 |
| the slowest certificate, ms | 447, 558†, 462 | 577, 599†, 588 |
| attempts that a full sink refused with `OVERLOADED` | 12,125, 15,460†, 13,110 | 15,972, 18,404†, 16,835 |
| seconds that the cores waited for their host, in both drills | 6, 2, 3 | 3, 3, 3 |
| `real-fleet`: CPU for each effect, µs | 329†, 327†, 333 | 330, 330†, 335† |
| a live effect, median ms | 23†, 22†, 20 | 24, 27†, 24† |
| a live effect, p99 ms | 124†, 100†, 74 | 108, 113†, 102† |
| a certificate, p99 ms | 48†, 42†, 55 | 47, 64†, 56† |
| attempts that were refused with `OVERLOADED` | 0, 0, 0 | 0, 0, 0 |
| seconds that the cores waited for their host | 30, 25, 5 | 10, 20, 4 |

The two drills with faults met all their limits on both commits. By the medians, the new code took 9% to 12% more CPU in them.
In `sink-cut-off`, its slowest certificate took about 130 ms longer, and sinks refused 28% more attempts, which were tried again. We did not look for the cause.

Only `real-fleet` goes through edges. Its CPU did not change, and all six runs missed the goals for CPU and waits. Four were late, by less than 1 ms over the limit, so they do not settle whether the waits grew.
It has no fault and no overload, so it shows only that edges refuse nothing for want of room at this load.

## Edges under a silent host

The drill `failover-silent` ran three times each on 879eaaa3 and 2d5b29e6, alternately, on 32 cores, with 10,000 roots and 50,000 effects a second for 90 s. No run had a violation, and the CPU for each effect was the same.
Of 4.5 million effects, the old commit failed 3, 2 and 2, and the new one 2, 1 and 5, so both miss the limit of none. The new commit's third run had two attempts refused with `OVERLOADED`, whose source was not recorded.
Its slowest acknowledgements took 1,060, 610 and 661 ms, against 733, 657 and 746 ms. Three pairs cannot settle counts that are so small.

## The storm at 89b0173c

Commits 879eaaa3 and 89b0173c ran alternately, three times each and with no warm-up, on one virtual machine of 32 AMD EPYC cores and 128 GiB.
Each ran its own drill at full size, with the file's seed: 40,000 roots and 150,000 effects a second for 90 s.

```sh
make build
bin/rootfence drill workloads/storm.json
```

**None of the six runs had a violation or a failed effect,** among 13.5 million live effects each. None was late.

| | 879eaaa3 | 89b0173c |
|---|--:|--:|
| CPU for each effect, µs | 45.4, 41.1, 40.9 | 47.1, 44.6, 47.9 |
| a live effect, median ms | 8.2, 7.8, 7.8 | 8.7, 8.6, 9.1 |
| a live effect, p99 ms | 40, 18, 19 | 33, 26, 29 |
| an acknowledgement, p99 ms | 16, 14, 15 | 19, 18, 22 |
| a certificate, median ms | 10.6, 9.8, 9.8 | 12.7, 12.3, 13.8 |
| a certificate, p99 ms | 20, 17, 18 | 23, 22, 26 |
| the generator's own CPU for each effect, µs | 14.1, 12.4, 12.5 | 14.2, 12.9, 14.4 |
| seconds that the cores waited for their host | 1, 3, 1 | 1, 1, 5 |

All six exited 1, because they missed the file's limit of 15 ms on a live effect's p99.
The new commit's third run also missed the limit of 20 ms on an acknowledgement's p99, and that of 1.25 on `live_p99_ratio`, with 1.254.

**Pair by pair, the new code took 4%, 8% and 17% more CPU, about 1 ms longer for the median effect, and 2 to 4 ms longer for the median certificate.**
The p99 of acknowledgements and of certificates was higher in every pair, and that of live effects in two.

Three pairs make these figures rough. The commits' ranges of CPU overlap, and the new code always ran second.
In the third pair the generator's own CPU also rose by 16%, so part of that pair's gap may be the machine's.
These runs do not show whether the cost has grown since fef0b5c8, which was measured in a separate series. The drills with faults or edges were not repeated in this one.
