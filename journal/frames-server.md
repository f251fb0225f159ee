# Frames, their server, and the door

**Problem.** A real fleet has thousands of callers, each with one call in a message. An earlier comparison of bare servers gave a gRPC stream 53 to 57 µs a call and 39 KiB a connection,
and length-prefixed frames about half of each. An edge also had to decode every call and encode it again. The floor, which is the system calls and the cipher on one core, was 6.4 µs.

## The protocol

[Frames](../docs/development/frames.md) start as an HTTP/1.1 upgrade. A protocol name in TLS would save a round trip, but would not pass a balancer that ends TLS.
The bodies are the batches that gRPC already carries. The server finds each call's id, method and token by walking the fields, so an edge copies requests and answers unread.

Credit is implicit: an answer gives it back. A grant for each call would double a thin caller's frames. No server sends a Credit frame yet. A bound for each connection would
throttle an edge's connection to a node, and one stuck partition would use it up for all the others.

## Goroutines or a loop

A connection has one goroutine, which reads. Whoever has an answer writes it, with one system call that cannot block. What the socket does not take goes to a queue
under TLS, which has a goroutine only while it has bytes. Buffers come from pools for the length of one frame, and one sweep every 5 s stands in for deadlines.

[experiments/frameserver](../experiments/frameserver) compares that server with one event loop behind the same door. It has 10,000 TLS connections, commits of 1.1 KiB and a backend
that answers every 2 ms. Server and generator have four processors each, on 8 cores of a shared and very busy machine. Runs last 3 s, and all are listed. The third was profiled.

| | CPU for a call, µs | calls a second, of 57,000 planned | heap and stacks for a connection, KiB | all connected after, s |
|---|--:|--:|--:|--:|
| goroutines | 32.9, 35.2, 32.4 | 41,400, 48,000, 50,100 | 13.5 | 6.3, 5.3, 5.0 |
| one loop | 18.1, 18.4 | 47,400, 49,700 | 9.5 | 5.0, 4.5 |

**The goal of 25 µs for a whole edge is missed by the server alone.** I had guessed that leaving out the writer's goroutine would bring it within 5 µs of the loop.
In the profile, the system call that writes takes 44%, which includes loopback's delivery. Reading takes 22%, the scheduler 11%, and the door with the pool's counters 11%.
The loop reads and writes a socket on one core, which may be why its writes cost less; that was not measured. It also has no pool, and so no bounds on memory or handshakes.

The loop saves 15 µs a call, or 17 of the 110 µs that an effect may cost. That is under the fifth for which a hand-written loop would be kept, so the goroutines stay.
The loop was not run from end to end. It is the next thing to try.

An edge starts 500 connections a second for each processor, and 2,000 at least. That is twice a node's rate. Three edges should thus take 40,000 callers in 7 s, which was not run.

## The door

The door counts the weight under way for each root, by the rule of `base/share`. An edge cannot check a token, so a forged one could use up the share of the root that it names.

- A share for each pair of root and connection prevents that, but gives a root a thousand shares for a thousand connections.
- Doubting a connection after one bad token would let any caller put an edge's own connection in doubt.
- So a connection is believed from its first accepted credential, and doubted while its refused ones lead by 32. A caller that mixes good tokens with forged ones can still
  use another root's share for the moment until a node refuses them.

**Fixed bounds were not enough.** They are large, so that one stuck partition leaves room for the others, and I expected the leaders to shed the rest in time.
But a peak filled the door with calls whose callers had given up, and nothing was confirmed for nine seconds.

A bound that follows the answers' delay would also shrink during an election, or behind a slow upstream. So the door times how long a goroutine waits for a processor (`crowding.go`).
In a crowd it takes new work only from roots with nothing under way, and beyond 4,096 batches from none. The first rule for a crowd was one wait of over 5 ms with more than 2,048 batches under way.

Each row is one run on 8 cores of a shared machine, with four for the cluster. 1,000 Go clients offered 15,000 effects a second, and 60,000 for 5 s.
The generator was 0.9 and 0.4 s late at p99, so the runs prove nothing about speed. The second build also had a few minutes of unrelated changes.

| | failed, of 630,113 | attempts that timed out | confirmed in the worst second from the peak on | CPU for an effect, µs |
|---|--:|--:|--:|--:|
| fixed bounds | 198,711 | 1,190,613 | 0 | 315 |
| and refusing when crowded | 5,960 | 0 | 16,300 until the backlog was gone | 113 |

The best second had 65,900, so the goal of serving 90% of the best rate throughout an overload is not shown.

**Not replaced.** `relay.Workers`, `sinkapi/excess.go` and `connlimit/pace.go` remain, and so does the meter under grpc-go, which is still the only bound on what gRPC callers hold.
Proxied requests do not pass the door.

## What failed

- A node first started every batch on a goroutine of its own, so that a slow check of one key could not hold up an edge's connection.
  `TestARunawayRootLeavesRoomAtTheUpstream` showed that a gRPC stream's batches then overtook each other. Streams keep their order, and frames have none.
- That goroutine at first waited for the batch's answers. During an election, callers with one call in a batch would have held a stack for each. One now runs only while it has answers.
- The empty call with which release 0.5.0's Go client ends a batch is still answered, but the answer no longer says that the node is crowded.

## Tuning the crowd

The first rule refused calls in each collection of an edge at full size. It also did so after any pause, if many calls were waiting for an election or an upstream. Its refusals could even cause an overload:
four cores carried a peak of 70,000 effects a second with no refusal under the second rule, while the first refused 905,888 attempts and failed 50,594 effects (one run each).

2. **A lag must build up to 400 ms.** At a peak of 160,000 this confirmed nothing for the run's last 14 s, while the first rule recovered. I take it that calls which queue for one goroutine cause little lag.
3. **Or one probe is late with over 16,384 batches.** The cluster recovered, but many calls timed out.
4. **A crowd lasts while any probe is late.** Many still timed out.
5. **For 5 s after a crowd, one late probe starts another.** The guess was that the retries refilled the queue after each crowd. This rule is kept. It is the first one during an overload, and is only slower to begin.

These runs had two cores for the cluster, 1,000 Go clients, 8,000 effects a second and a peak of 5 s. The machine's load average rose from 200 to 600, and the generator was up to 10 s late, so they are weak evidence.

| rule | peak | attempts that timed out | effects that failed |
|---|--:|--:|--:|
| 1 | 80,000 | 0; 12,687 | 8,100; 146,194 |
| 3 | 80,000 | 85,288 | 9,651 |
| 4 | 80,000 | 174,272; 310,210; 22,812 | 13,020; 109,129; 273,599 |
| 5 | 80,000 | 31,048; 44,838 | 21,624; 115,682 |
| 1 | 130,000 | 4,025 | 4,520 |
| 3 | 130,000 | 499,413 | 28,291 |
| 4 | 130,000 | 291,128 | 33,418 |

No rule serves 90% of the best rate in an overload. The next thing to try is for an edge to refuse a call that it has not sent within 250 ms, which needs no probe.

## What a second reading found

Each of these has a test that failed before its fix.

- The generated decoders take a field number or a length that overflows, where the door's walk stopped. A call could thus count as another root's, and a spawn could hide an isolated service from an edge. Such calls are now `INVALID`.
- An edge repeated a batch's whole service name in the refusal of each permit. One frame of 8 MiB, with no key, could ask for about 30 GiB of answers.
- Strangers' calls on an edge's connection could use up a node's room for settlements, and its 4,096 places for calls such as revokes. A call with a valid key is now bounded only by memory there.
- A long key did not count towards its calls' weight.
- Other callers' spawns in an edge's batch could make a small spawn `TOO_LARGE`, which is final.

These attempts found nothing: a call with no key after one with a key, a key that was revoked on an open connection, and a key of 1 MiB, at a real edge and a real node; and, in one process, a frame that never ends and an idle connection.
Reading found no path that answers `OVERLOADED` or `UNAVAILABLE` after a call has been passed on.

One risk is known only from reading. A node counts an edge's connection as its first caller's. If that is a root, about 1,400 open calls that are not batched make the node pace the whole connection.
