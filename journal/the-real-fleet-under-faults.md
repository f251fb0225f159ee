# The real fleet under faults and overload

## The question

[Quick failover](quick-failover.md), [the handover from a slow link](slow-links.md) and [the edges' loops](edges-in-overload.md) were each built on a few crowded cores. Do they hold with 10,000 callers?

These are single runs of commit d05646c7 on 32 cores. Each is a cut of 45 s with 10,000 roots, 50,000 effects a second and only the storm of random roots.
The host took 1 to 3% of the time, and the generator was 5 to 14 ms late at p99, or seconds in the overload. So they prove nothing about a millisecond. No run broke a promise.

| workload | failed effects, of 2.25 million | certificate: p99; slowest, ms | goal |
|---|--:|--:|---|
| `failover-killed`: three nodes are killed in turn | 0 | 81; 171 | 150 at the slowest: missed |
| `failover-silent`: a host is paused, and later one is cut off | 0 | 385; 1,040 | none failed: met. 800 at the slowest: missed |
| `failover-slow-link`: 300 ms more at an authority node, and later at a sink | 1,958 | 2,200; 3,200 | calm in 5 s: missed for the sink, whose rate was even again after 8 s |
| `real-fleet-stops`: 1,008 carriers are stopped | 0 | 58; 137, and a stop's p99 is 44 | a stop within 1.5 times a root: met |

## Where the time goes

These are single cuts at 6,000 effects a second with 1,000 callers, on 8 cores of a shared machine. Most had a late generator. Nothing was changed as a result.

**The slowest revoke often comes when the host returns,** and not in the election, where we had looked for it. In the one run whose logs we timed, every group had its new leader about 0.5 to 0.6 s after the host fell silent.

| a host is silent for 12 s | slowest acknowledgement in the first second, ms | in the second of its return | failed effects, of 120,568 |
|---|--:|--:|--:|
| paused | 686 | 1,270 | 0 |
| cut off | 761 | 1,070 | 0 |
| cut off | 772 | 730 | 0 |

In the last run, a sink refused calls as `OVERLOADED` just after the return, although the two that had stayed used only 1.2 and 0.6 cores. We suspect a burst of the calls that had waited on the silent host, and have not shown it.

A run with a pause of only 4 s failed 9 of 156,459 effects, which began around the start of the pause. Their last answer was that an earlier attempt with the same key was still open.
The earlier 230 failures of `small/failover-silent` did not come back, and are still unexplained.

**A slow link is found by six slow pings,** and with 300 ms more there is one in 400 ms. That makes 2.4 s, and the handover took another 0.75 s. Latency was calm in the fifth second, and no effect failed.
Sending the next ping as soon as a slow one returns should save 0.6 s. We did not try it.

## Overload

The same fleet at 90,000 effects a second failed none in 20 s. It took 190 µs for an effect, and the certificate's p99 was 70 ms, with a late generator.

With a peak of 140,000 for 20 s, 444,236 of 5.0 million effects failed, or 9%. Before the loops, a peak of 160,000 [failed 59%](the-real-fleet-through-edges.md#other-fleets).
Four fifths of the failures were at the proxied service. The certificate's p99 was 329 ms, against a goal of 50.

**The edges go on serving, but unevenly.** In single seconds of the peak they confirmed from 31,000 to 147,000 effects and spawns, and 96,000 on average. That is 71% of what the run at 90,000 confirmed, and the goal is 90%.
The generator's own backlog was still draining 19 s after the peak, so this run cannot show a recovery within 3 s.

## What to try next

- A slow link fills the door with the calls for one leader, and most failed effects were refused there. A share of the door for each leader should confine that.
- Proxied calls need more of an overloaded edge's time, or a place behind the door, so that their callers stop timing out.
