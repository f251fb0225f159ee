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
If that is over 5 ms while more than 2,048 batches are under way, it takes new work only from roots with nothing under way, and beyond 4,096 batches from none. These numbers were not tuned.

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
