# The Go client keeps one connection

## The problem

With 1,200 clients on six machines, the Go clients cost almost as much as the servers. In a collapsed fleet, probes and sweeps took 59% of the generator.
Each client had two gRPC streams and several goroutines for each node, and every call woke a batcher's thread. Slow answers caused probes, and late probes caused calls to be sent again.
Markers, rests and a crowded linger had been added to damp that. This was the mechanism's third fix, so we redesigned it.

## The design

- **A call has one owner:** a link, the list of retries, or the goroutine that took it from either. Groups no longer have a lock on the path of a call.
- **A link is one connection and one goroutine,** which reads. A quiet client writes on the caller's goroutine. That cannot block, because it does so only while under 8 KiB may be unread.
- **Silence is counted in the watcher's ticks,** so a client that has itself stalled blames nobody. After 150 ms a link sends one ping of 9 bytes. After 300 ms the node's peers are asked who leads, and after 600 ms calls go elsewhere.
  A late pong lengthens the last two. While answers come, however late, no ping is sent.
- **A leader that is cut off from its peers answers pings.** So when a call has waited 400 ms and its group answers nothing, one peer is asked, within a budget of one question a second and one for 100 answers.
  All members are asked only if that peer disagrees. This probe remains, and a client of edges never sends it. It could go if a deposed leader told its callers.
- **gRPC is an adapter** that takes and gives frames. The rest of the client does not know of it. It never reconnects by itself, so an upgraded node gets frames.

## What a client costs

`BenchmarkGoClientCost` offers 25,000 commits a second over TLS for 3 s. Cells list every run, on 8 cores of a shared machine, which also ran the cluster. CPU includes the benchmark's own loop.

| | CPU for a call, µs | p50, ms | p99, ms |
|---|--:|--:|--:|
| 500 old clients, to the nodes | 68 | 5.5 | 12 |
| 500 new clients, to the nodes | 37, 40 | 164, 5.2 | 460, 17 |
| 500 new clients, through an edge | 39, 47 | 8.3, 6.8 | 28, 19 |
| 1 old client, to the nodes | 9.9 | 3.0 | 7.1 |
| 1 new client, to the nodes | 9.1, 8.7 | 3.5, 4.4 | 103, 10 |
| 1 new client, through an edge | 12, 9.7 | 3.2, 5.9 | 11, 12 |

The first run of the new client had a beat of 1 ms and the profiler on. A drill shared its disk, which probably explains its long waits. We did not confirm that.
The floor of a quiet client is a write, a read and one wake-up. System calls take 30% of the profile, and the scheduler 18%. A busy client gains next to nothing, since it already batched.

## A crowded machine

A drill offered 50,000 effects a second from 1,000 clients for 10 s, with the generator and the cluster on the same 8 cores. Each row is one run, and no effect failed.
The servers of the new client's run were a few commits newer.

| | served a second | generator's CPU for an effect, µs | servers' | live p99, s | attempts that ended with "fell silent" |
|---|--:|--:|--:|--:|--:|
| old client | 18,300 | 165 | 194 | 14.6 | 1,794 |
| new client | 40,000 | 39 | 99 | 2.4 | 0 |

The generator's own lateness was nearly all of both waits. It has one goroutine for 25,000 calls a second, and that goroutine now makes each quiet client's system call.

## The beat

Calls with callbacks leave at most once in each beat. We guessed that cheap frames would make a short beat free. **That was wrong:** each batch starts a round at its node, and the round costs more than the message.
These are two alternating runs of a storm of 50,000 effects a second for 12 s, from one client, on the same 8 cores. The machine grew calmer during the second.

| beat | nodes' CPU for an effect, µs | generator's | live p50, ms | live p99, ms | certificate p99, ms |
|---|--:|--:|--:|--:|--:|
| the old client, on gRPC | 57, 51 | 13.4, 12.3 | 6.4, 6.3 | 19, 19 | 18, 17 |
| 0.25 ms | 68, 64 | 15.5, 15.3 | 6.2, 4.8 | 19, 14 | 20, 16 |
| 1 ms | 67, 60 | 14.6, 13.8 | 7.6, 5.8 | 22, 17 | 23, 23 |
| 2 ms | 56, 55 | 13.4, 12.7 | 7.0, 5.7 | 21, 14 | 19, 18 |
| 4 ms | 51, 48 | 11.6, 10.8 | 6.5, 4.9 | 19, 13 | 24, 13 |
| **1 ms, and 4 after a batch of 8** (one later run) | 56 | 13.5 | 6.0 | 18 | 14 |

The long beat saves a fifth of the nodes' CPU, and its waiting is lost in this machine's noise. On an idle cluster it adds about a millisecond for each hop, as the first table shows.
A link that carries settlements keeps the short beat, and a blocked caller waits for none. Beats follow the wall clock so that several edges share the nodes' rounds. That last part is not measured.

## Faults

At 30,000 effects a second, one run each, `sink-paused` silenced a partition for 761 ms and `sink-cut-off` for 800 ms. No effect failed.

Two mistakes of the first version:

- The gRPC adapter answered a canceled call with a frame of its own making. The link took that for a sign of life, and went back to the paused node.
- Only whole frames counted as life, and a ping waits behind a large request. On a slow network a call of 1 MiB would have been cut off every second, for ever.
  Now any bytes count, a large request earns time, and each connection that is closed for silence doubles the next one's patience.

## A second reading

**The fake edges were not like the real one.** A real edge gives its own URL for every node in its map, for the sake of older SDKs. The fakes gave the nodes' URLs.
All three clients took a given URL that is in the map for a node's, so they struck the edge that had just answered from their list. Every test on real processes had given just one edge.
Given a live edge and a dead one, Python and TypeScript called only the dead one. The Go client never returned to its first edge, and did not spread over two.
Now every given URL counts as an edge. For the same reason any node answered for `Options.Node`, so the drill's probes of each node were no such thing. That option is now refused through an edge, and the drill sends those calls to the nodes.

**An edge that is cut off from the nodes still answers pings,** so the Go client stayed with it for ever. It now moves on once a group's calls have only failed there for a second.
We did not have it ask the edge whether it is ready: that would add probes, and miss an edge that has lost only one service. While a whole group is down, its callers therefore go round their edges.
That alone left the open calls at the edge for 15.6 s. An edge now closes a silent connection after 3 s, and the slowest call took 4.3 s.

Three smaller faults each got a test that failed first:

- A revoke or a settlement waited behind all unsent effects, since they now share a connection. They now pass those, but not the bytes that are already in the socket.
- A shard's spawns could fill the client's room for that group, and an edge then refused a revoke.
- One request that cannot be decoded would end an edge's gRPC stream to a node of 0.5.0, with every caller's calls. The gRPC adapter now refuses it.

Seven clients then made about 36,000 calls, twice, under the race detector. A third had one attempt, and a third a timeout of 100 ms. Each of two edges was cut off, killed, paused and stopped in turn, and nodes were killed, paused and stopped.
Against the ledger, no callback ran twice, no error hid an effect, no single attempt was a replay, and no patient call failed. Apart from the cuts, the slowest call took 0.7 s.

Of the removed tests, the one of a late answer had no successor, and `TestALateProceedReachesNoOtherCall` is now that. The tests of markers, lingers and probes went with their mechanisms.
