# Version 4's figures, against version 3

In the storm, 197ae4b takes 39% less CPU than 6d30ab2, and **its waits are no shorter**. Every goal for CPU and waits that we measured is missed.
[Performance](../docs/performance.md) has the method, and [`version-4.csv`](../bench/results/version-4.csv) every run. The host was calm: at most 0.24 of 32 cores waited for it.

## The storm

The commits ran alternately on one machine, at full length, with 197ae4b's generator. No effect failed, and no run had a violation. Times are in ms.

| | 6d30ab2 | 197ae4b | goal |
|---|--:|--:|--:|
| CPU for an effect, µs | 79.0, 72.3, 71.3 | 44.4, 42.4, 43.9 | 16 |
| acknowledgement, p99 | 17.5, 15.0, 13.3 | 16.2, 16.8, 15.8 | 6 |
| certificate, p99 | 22.5, 19.2, 17.1 | 19.6, 19.9, 18.6 | 8 |
| live effects, p99 | 23.6, 21.0, 18.2 | 17.9, 92.1, 20.6 | 8 |
| slowest certificate | 38, 72, 27 | 32, 168, 31 | |
| memory, GiB | 16.8, 17.9, 19.0 | 11.3, 10.7, 11.1 | |
| cores that waited for the host | 0.24, 0.09, 0.01 | 0.01, 0.01, 0.01 | |

**Two things are worse.** The revokes' waits are about 1 ms longer at the median, which is within 6d30ab2's range. In the one pair with an equally calm host, all three waits are 1.5 to 2.5 ms longer.
And one run stalled repeatedly in its last 20 s, while the host was calm. We do not know why.

The prototype took 7.4 µs, so the ratio is 5.9. It ran on a second machine of the same kind, since its run beside the storm did not start.

## A trio for each service

One pair of 30 s cuts, with the nodes of each service apart:

| | CPU, µs | acknowledgement, p99 | certificate, p99 | live, p99 |
|---|--:|--:|--:|--:|
| 6d30ab2 | 71.1 | 14.5 | 19.2 | 18.4 |
| 197ae4b with `--isolate` | 63.0 | 12.2 | 16.8 | 13.7 |

That layout's waits were shorter than in any full-length run of the default, for 19 µs more. One cut does not establish it.

## The draws

Seeds 79001 to 79005 ran in order, at full length. 6d30ab2 has not run them, and its published draws had one client, so the two cannot be compared.

- **79001 to 79004 fill the machine.** At most 4 cores were idle, and the generator took 7 to 11. An effect cost the nodes 114 to 163 µs in the three that finished.
- **79001 changed leaders 127 times** with no fault. We do not know why.
- **79003 had a violation:** "a rebound carrier's effect was never accepted under its successor", 11 times. The checker says so when such an effect ends with neither a receipt nor `REVOKED`.
  We saw only part of one example. It was first sent at 49 s, its outcome was still unknown to its worker at 150 s, and it was in a ledger and real at the upstream.
  That suggests a worker that ran out of attempts under overload. The report was not kept and the run was not repeated, so the cause is not established.
- **79005 is near the storm's waits, except at its 7,016 revokes at once.** Their certificates took over 2 s.

## The other runs

`whole-fleet` acknowledged all its roots in 1.9 s and certified them in 4.8 s, with no failed effect and no change of leader. Live effects' p99 was 416 ms.
Version 3 published 10.8 s and 12.0 s, with 2,251 failed effects; it was not run again. `sink-paused` and `sink-cut-off` met their limits.

These are single runs, cut to a third of their length, with 30 to 50 carriers a root. None failed an effect or broke a promise, and up to 1.4 cores waited for the host.

| workload | CPU, µs | acknowledgement p99 | certificate net p99 | live p99 | also |
|---|--:|--:|--:|--:|---|
| `one-service` | 26 | 17 | 21 | 81 | the busiest leader was 28% busy |
| `one-service-external` | 46 | 36 | 39 | 96 | 55% busy |
| `flood-five` | 32 | 17 | 20 | 19 | others' p99 was 1.3 times calm |
| `overload-spawns` | 96 | 844 | 854 | 76 | refusals' p99 was 792, and 76% of the best rate was confirmed |
| `many-clients` | 93 | 719 | 1,170 | 1,370 | the generator took 83 µs an effect, and was 451 ms late |

`four-times` carried 550,000 to 600,000 effects a second, but our time limit ended it during its audit, so it has no result.
We did not run the other seven draws, or the storm against 8b56d60.
