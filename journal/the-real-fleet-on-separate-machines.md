# The real fleet on separate machines

## The questions

One machine of 32 cores carries `real-fleet` at 90,000 effects a second, and a quarter of its cores then go to the generator. That leaves three questions which only more machines can answer.

1. Do six servers of 8 cores carry all 150,000, with the generators apart? The goal is a certificate's p99 of 50 ms, and no failed effect.
2. Do the promises hold when a machine, a zone or the whole cluster loses power? Killed processes on one machine keep what they had not synced.
3. If six carry it, do 24 carry four times the fleet, within 1.5 times the wait?

## The runs

Commit 9b9d1451 ran with default settings on six virtual machines of 8 cores in three zones. Three more had the generators, and one the upstreams. Each row is one run.
Traffic went through tunnels that use the machines' own cores, with a round trip of about 2 ms. During the first run, the hosts withheld a fifth to a half of the time that the servers wanted.
**The cluster had no archive,** which makes the workload easier: `init` reads the store, and we laid the cluster out where that could not be reached.

| effects a second | seed | failed effects | certificate p99 at each generator, ms | CPU for an effect, µs |
|---|--:|--:|--:|--:|
| 150,000 | 94101 | 65% | 33,200; 22,500; 36,200 | |
| 50,000 | 94102 | 0 | 417; 138; 565. Of the random roots alone, 153; 138; 153 | 337 |
| 50,000, with faults | 94103 | 16,637 of 4.5 million | 3,010; 3,360; 2,910 | 333 |

1. **Six servers do not carry the fleet. They collapse.** Leaders changed 34 times with no fault, and the generators were late. The drill reported roots that it could not set up, and a proxied service that accepted too little to prove anything. It reported no wrong answer.
2. **The promises held under faults.** One machine lost power for 3 s, a zone was cut off for 8 s, and then all six lost power for 1 s. The checker found no violation, no doubled effect and no indeterminate carrier.
   The longest outage was 2.7 s. We did not split the failed effects by fault. The machines did not reboot, so each start got a new `RUNTIME_DIRECTORY`.
3. We did not run 24 servers, since six had missed.

## Wrong guesses, and what to try next

We expected 48 cores to carry what takes about 33 at one machine's best cost of 220 µs. But in the first run the servers spent more time in the kernel than outside it, and the network's share of that is unknown.
Run it on dedicated machines with a real network, and take profiles there. The collapse is the product's own: see [the door's patch](one-door-for-proxies-and-leaders.md).
