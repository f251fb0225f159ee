# The proxy's speed, and refusing excess in the client

Unless it says otherwise, a figure is one run on a quiet 32-core EPYC, with the agents and the upstream on the same machine.

## The proxy

The goal was 60,000 requests a second on three nodes, and 2 ms added at 10,000. **Both are missed.**

Three changes went in. [The admission is the check](external-effects-in-batches.md), which saves a round trip. Each request goes straight to the
leader's scheduler, past no other batcher. And the caller's goroutine writes the request and reads the answer itself (35d8a7d), where `net/http`'s
client passes each through a goroutine of the connection.

That reader also noticed a connection that was closed or spoken on while idle. Now a connection is looked at when it is taken, in the kernel and in TLS's own buffer.
An answer that nobody asked for would otherwise go to the next agent.

`BenchmarkProxy`, through all three nodes in turn. The other work between them, on replication, is in the last row too.

| | one caller, p50 | 10,000/s: p50, p99 | its CPU µs | 1,024 callers: requests/s | its CPU µs |
|---|--:|--:|--:|--:|--:|
| directly | 0.1 ms | 0.24, 1.7 ms | | 101,000 | |
| b19536d | 2.0 | 7.0, 12.5 | 579 | 33,700 | 371 |
| 503e509 | 1.9 | 6.7, 12.0 | 525 | 40,800; 35,600 in the machine's first run | 345 |

We guessed that the third round trip and the hand-offs were most of the wait, and they were a twentieth. A lone request needs 1.9 ms for its two commits,
which is already the whole allowance. Under load each of the two also waits for the entry that is in flight.
The nodes' profile, on a busy machine, has no peak: Go's scheduler 22%, system calls 19%, allocation 10%, the group's and the log's goroutines 10%.

Four settings were then tried at 10,000 a second, twice each, but only on a machine at a load of 85 to 145. None lowered the median there,
and none was kept. They deserve a quiet run.

| | CPU µs | p50 ms |
|---|--:|--:|
| as it is | 451, 528 | 8.8, 6.8 |
| no timer slack | 457, 543 | 13.7, 9.4 |
| `GOGC=400` | 386, 439 | 14.0, 11.8 |
| an entry waits 0.5 ms, not 6, for the one in flight | 405, 430 | 57, 94 |
| `GOMAXPROCS=6`, for the agents too | 320, 338 | 19.3, 16.0 |

Answering the agent before the settlement is durable would save a commit. It was not built, since the receipt would then promise a row that a crash can lose.

## Excess

A node still decodes a call that it refuses, checks its token and answers it. So at three times its capacity, refusals displace useful work.

- **In the node**, at most half of the processors check or mint tokens for batches at one time (`relay.Workers`), and work whose caller has gone is dropped.
  The first version only bounded each wait for a turn. On six machines spawns still collapsed: each wait was short, and the queue stood unseen in
  the stream's flow-control window. 935ce2c bounds a stream's waits in all.
- **In the client** (64a5e05), a root that has been refused for a second may send 11 calls for each 10 that are served. The rest are refused unsent, and so is
  every new call while the oldest unsent one is 250 ms old at a node that is answering. Retries after `OVERLOADED` now double to 2 s, where they stayed near 100 ms.

A window for the whole group was not built: one root that is refused for a reason of its own would shrink it for every root that shares the client.
Nor was a limit from latency, which cannot tell a queue from a slow upstream.

The overload workloads, cut to 21 s with 7 s at the full rate. The effects' runs offer 1.35 million a second, which the generator could not send:

| | sent/s | confirmed/s | of the best rate | refusal p50, p99 | acknowledgement p99 | longest silence of a partition |
|---|--:|--:|--:|--:|--:|--:|
| effects, with no refusals in the client | 920,000 | 461,000 | 92% | 589, 1,850 ms | 552 ms | 3.8 s |
| effects, with them, behind a mutex | 563,000 | 361,000 | 88% | 4, 706 ms | 697 ms | 0.4 s |
| spawns, with them | 428,000 | 295,000 | 91% | 294, 432 ms | 344 ms | |

Refusals became quick and the silences short, but less was sent and confirmed. We suspected the mutex, as [once before](hot-path.md#carriers-used-once), and aab6f5d removed it. That has not been measured.
None of these runs reached three times the capacity, the generator was seconds late in the first two, and none was back to normal in the 5 s that were left.
**So they do not show that the goal is met**, and the 100 ms for a refusal and for an acknowledgement are missed.
