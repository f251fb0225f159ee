# What the fixes of 0.7.0 cost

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
**The fixes cost about 1 ms on the median effect, 3 ms on the median certificate, and 2% to 11% more CPU.** Three pairs make those figures rough, and the new code always ran second.
`sink-paused` and `sink-cut-off` were not run again.
