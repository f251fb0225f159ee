# Where the time goes after the three tiers were rebuilt

[The last table](where-the-time-went-at-version-7.md) led to a new edge, new sinks, a new authority and one disk wait for each commit. These runs measure them together.
**An effect of `real-fleet` costs about a tenth less than in release 0.7.0, which is far less than the prototypes promised. The workload still collapses at its full size.**

All runs were on a 32-core virtual machine that ran nothing else, with the generator on the same cores. Its host had other tenants, and *stolen* cores are those that the host withheld.
[`experiments/tiers/run.py`](../experiments/tiers/run.py) ran each drill and read `/proc`. Each commit ran its own drill.

## `real-fleet` at 60,000 effects a second

The whole file ran, alternately on 87737a38 (*old*) and eefde87e (*new*), with the seeds 96000 to 96002. The cores are averages from 25 to 75 s of the timed traffic.
A tier's CPU for an effect is its cores over the rate. The total is the drill's own figure, for all 90 s. Times are in ms.

| | floor | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|--:|--:|--:|--:|--:|--:|--:|
| effects a second | | 59,999 | 60,023 | 60,095 | 60,129 | 60,096 | 60,104 |
| failed effects; violations | | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| **CPU for an effect, µs** | **38** | 267 | 226 | 271 | 249 | 281 | 248 |
| at the edges | 21 | 99 | 88 | 98 | 84 | 96 | 83 |
| at the sinks | 12 | 118 | 88 | 118 | 104 | 124 | 103 |
| at the authority | 5 | 56 | 52 | 59 | 64 | 64 | 65 |
| the generator's CPU, µs | | 92 | 86 | 92 | 88 | 91 | 85 |
| the generator's lateness, p99 | | 26.3 | 20.2 | 14.1 | 3.0 | 6.4 | 2.2 |
| live effects, p50 | | 89 | 94 | 49 | 27 | 29 | 21 |
| live effects, p99 | | 431 | 826 | 237 | 112 | 140 | 58 |
| **certificate, p50** | **2.3** | 46.7 | 39.6 | 32.6 | 14.4 | 20.8 | 12.1 |
| p99 of the 5,000 random roots | | 137 | 121 | 87.6 | 31.9 | 51.2 | 24.6 |
| **p99 of the worse storm** | | 166 | 139 | 87.6 | 57.7 | 78.6 | 37.4 |
| the slowest | | 207 | 211 | 181 | 66.7 | 87.6 | 37.4 |
| memory, GiB | | 10.3 | 11.3 | 10.3 | 11.0 | 10.0 | 12.2 |
| cores in user code | | 14.8 | 11.8 | 15.4 | 14.1 | 16.4 | 14.1 |
| in the kernel | | 8.0 | 7.7 | 7.8 | 8.6 | 8.4 | 9.0 |
| idle | | 5.0 | 6.7 | 5.2 | 7.6 | 5.1 | 7.7 |
| waiting for the disk | | 1.5 | 0.7 | 1.5 | 0.2 | 1.2 | 0.2 |
| stolen | | 2.8 | 6.8 | 1.7 | 0.3 | 0.0 | 0.0 |
| threads waiting for a core | | 39 | 33 | 34 | 18 | 27 | 15 |

Only the third pair had a quiet host on both sides. There the certificate's median fell by two fifths and its p99 by half, and the CPU by 12%. It is one pair, and the old generator was late in it.
Every new run took less CPU than every old run, but the waits' ranges overlap, because the waits follow the stolen cores.
The authority is no cheaper, and the servers take more memory. The quiet new run is at 6.5 times the floor of CPU, and 5 times that of a certificate.

## At full size

Six runs at 150,000 a second, three each of 485f962a and 453c4adc, **all collapsed within their first seconds.** Five did not end within 190 s. Three of the six had up to 7 cores stolen, or waited for the host.
The one that ended confirmed 72,022 effects a second, failed 38% of its effects, and had no violation. Its certificates took 25.4 ms at the median and 62.4 at p99.
An effect cost 170 µs at the servers and 209 at the generator. From 25 to 45 s the generator took 12.6 to 16.0 cores, each edge 0.9 to 1.4, each sink 1.2 to 1.6, and each authority node 0.7 to 1.4. Two to five cores idled.

## Not measured

The steps of a revoke were not stamped again, and nothing ran on separate machines. The drill's report has no p90. These runs do not separate each tier's gain from the others'.
