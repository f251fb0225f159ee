# An edge beside nodes gets twice its share of threads

## The problem

On 32 cores with six nodes, an edge had four threads, and so at most three loops. At 120,000 effects a second a call waited 159 ms in its socket at the median, and 6 ms in a sink's queue.
The loops ran for a quarter of the time, and waited for a core during most of the rest. So three of them could not keep up, although five cores idled.

## The options

Each row is one run of a 16 s copy of `real-fleet`, with 15,000 roots and 120,000 effects a second, which is just beyond this machine. The host withheld cores in all of them, so only large differences count.

| an edge's threads | other change | stolen cores | thousands confirmed a second | failed | wait in a socket, p50, ms | certificate p50; p99, ms |
|--:|---|--:|--:|--:|--:|--:|
| 4 | | 4.0 | 76 | 17% | 159 | 34; 99 |
| 6 | | 3.0 | 94 | 7.5% | 71 | 40; 134 |
| **8** | | 1.0 | 114 | 0.1% | 26 | 27; 67 |
| 8 | no niceness | 2.9 | 108 | 2.5% | 23 | 65; 229 |
| 8 | a beat of 2 ms | 3.1 | 106 | 3.6% | 53 | 41; 125 |
| 8 | a beat of 8 ms | 5.4 | 96 | 8.1% | 100 | 60; 186 |

The rows follow the stolen cores as well as the threads. But at three stolen cores eight threads carried more than six, so an edge now gets eight here. It still uses only as many loops as its load needs.
Without its niceness an edge's sockets wait less and certificates much longer, so the niceness stays. These runs say nothing about the beat.
