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

**The new code was slower in every pair, and a regression is not ruled out.** Its runs also had the more crowded host, and the generator ran late in its first and third storms.
The comparison needs repeating on a quiet host.
