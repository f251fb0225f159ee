# A drill of a real fleet

## The problem

The published storm had one Go client that batched for the whole fleet, no TLS for that client, and carriers that were made beforehand.
A real fleet is thousands of processes. With 2,000 Go clients the drill could not say what it measured: its own operator saw a p99 of 1,380 ms
in runs where an operator in another process saw 88, because the first shared a scheduler and a collector with the clients.
One p99 over all revokes also let 5,000 idle roots hide 50 busy ones, and roots that had merely ended their runs counted as revokes.

## What was chosen

| question | choice | why not the other way |
|---|---|---|
| Who revokes? | A child process, which gets each order at least 100 ms early and stamps answers by the machine's monotonic clock | An operator that revokes idle roots of its own misses the races, rebinds and open permits of working ones. Orders that are sent when they are due carry the generator's pauses |
| How does a thin caller speak gRPC? | One stream over the HTTP/2 framer of `x/net`, with one goroutine that reads | grpc-go takes three goroutines for each connection. We did not measure it here |
| Which caller gets a call? | The one that has been free longest, among about 256 | An HTTP/1.1 caller has one call at a time. If a call is tied to one caller, it queues behind that caller although others are free |
| What if no caller is free? | The call waits, the wait counts, and the report counts such calls | Opening more connections would change the workload just when the product is slow |
| When is a finished root's certificate fetched? | In the audit, twice | Nobody fetches one at once for a run that ended well. This takes load off workloads with one-shot carriers, so their figures do not compare with earlier ones |
| What does a full root do once a storm has picked it? | It goes on with the carriers that it has | The busiest root fills up in about 150 ms, so it would often be idle by its revoke |
| How do permits end with no resolver? | By a declared time of 5 s | A drill that settled them by hand would need the upstream's word, which is a resolver |

HTTP/1.1 callers also have a ceiling of their own: connections divided by the wait. 10,000 of them cannot offer 150,000 calls a second once a call takes 67 ms.
That may be why an earlier prototype's JSON callers kept up in only one run of three, at medians of 49, 159 and 587 ms. It is arithmetic, and was not tested on that prototype.

There were no edges yet. [The callers have since moved to them](the-real-fleet-through-edges.md), and to frames.

## Two ways in which the first generator was late

All runs are of d3020d9e's nodes on a quiet 32-core virtual machine, with `real-fleet` cut to 22 to 35 s.

**Writes on the senders' goroutines.** We kept one sender for each 25,000 effects a second, expecting 5 µs for a write.
A sender managed 10,000 to 17,000 effects a second, so a call cost it 60 µs or more. At 20,000 offered, the generator was 5.7 s late.
A sender for each 2,000 a second ended that. A writer for each group of callers would have done too, but its queue would have hidden lateness from the measure.

**The collector.** The p99 of lateness was still 30 to 500 ms at any rate. It was 1 to 3 ms in every second but one or two, and the collector's trace showed a cycle in just those.
A cycle took 150 to 860 ms, with 2.5 to 18 s in assists, against 30 to 90 ms before the callers had connected. Go starts a cycle so near its goal that every goroutine which allocates must help.
Now the goal is far off, the drill starts each cycle itself, and one runs after the handshakes.

| 25,000 effects a second for 30 s, three alternating runs | generator's lateness, p99 ms | live p99 | certificate p99 |
|---|--:|--:|--:|
| Go's own pacing | 280, 6.0, 6.9 | 1,360, 203, 302 | 49, 45, 48 |
| started by the drill | 2.0, 1.7, 1.8 | 40, 35, 43 | 32, 28, 37 |

In the second row no cycle fell into the 30 s at all, so that row shows the gain of the cycle after the handshakes. The full runs below have cycles, and **there the fix works only in part.** At 40,000 to 50,000 a second a cycle that the drill starts
still takes 160 to 350 ms, with 1.3 to 5.6 s in assists. A far goal does not end the assists, perhaps because each of 10,000 goroutines does a least amount of work once it owes any.
The generator costs about 115 µs an effect at those rates, so it cannot offer 150,000 a second beside the nodes either. The next thing to try is to read many connections from a few goroutines, with no allocation for each call.

**A wrong guess of another kind.** The drill starts its own program as the operator. In a test that called the command in its own process, that program was the test, which ran its tests again, without end.
That test now runs the real program.

## Release 0.5.0 on this drill

These are single runs of the whole `real-fleet`, at other rates than its 150,000. Times are in ms, and CPU in µs for an effect. None broke a promise.

| offered, a second | failed | certificate p99 | live p99 | nodes' CPU | generator's lateness |
|--:|--:|--:|--:|--:|--:|
| 25,000, three runs | 0 | 120, 87, 40 | 642, 312, 282 | 742, 749, 739 | 7.2, 3.9, 2.8 |
| 40,000 | 0 | 296 | 481 | 494 | 34 |
| 45,000 | 0 | 349 | 513 | 443 | 42 |
| 50,000 | 0 | 528 | 811 | 398 | 85 |
| 60,000 | 6.3% | 1,590 | unbounded | 351 | 495 |

Runs at 30,000 and 35,000 failed 4.0% and 2.5% of their effects, with 81 and 52 changes of leader. In those two the host kept the machine waiting for 690 and 900 core-seconds, against 2 to 13 in the others.
So they show what a crowded host does, and not the rate. A 35 s cut at 150,000, with the first generator, served 46,000 a second, and the drill gave up before 2,135 revokes had certificates.

Commit 17fec9ff, which had no work on speed, ran alternately with that release. At 25,000 its certificate's p99 was 55, 43 and 43, at 744, 739 and 747 µs.
In the storm it gave 21, 18 and 20 at 48, 45 and 49 µs, and the release gave 21, 20 and 20 at 47, 49 and 49.

So 25,000 is the highest rate that was seen to run on time, and 50,000 the highest with no failed effect. The nodes take 18 to 20 cores at every rate from 25,000 up, and 12 at 10,000.
With one Go client and no thin callers they still took 7 cores at 10,000. The cost is thus mostly in rounds and wake-ups, and CPU for an effect compares only at one rate.
A sink's profile at 10,000 is flat: 23% in the groups' runners, 20% in Go's scheduler, and 18% in system calls.

## What a second reader found

- Both `one-shot` workloads met their limit on certificates with nothing measured, since they had no storm. Such a file is now refused, and those two have a storm.
- The run stalled if the operator's process was told to stop, and would have blamed the product. It now ends with an error.
- Five runs with pauses, kills, partitions and wipes had no false violation.

These remain. No drill times the certificate of a root that finishes. Overlapping wipes can take every copy of a group, and the drill does not refuse them.
The fault `host` may hit a host that leads nothing. With `services_per_root`, an idle service counts as an outage. The most services that have been run is 100.
