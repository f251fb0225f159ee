# An edge's loops have their own links, and run the proxy as a coroutine

## The problem

`real-fleet` collapses at 150,000 effects a second on 32 cores. An effect cost the edges about 80 µs at 87737a38.
A bare loop that only reads, decrypts, encrypts and writes takes 12.5 to 13.8 µs for a call, of which the write is ten. An effect needs 1.39 such calls, and two more if it is proxied, so the floor is about 21 µs.

A loop read a call, the client's sender wrote it to a node, and the client's reader wrote the answer. A proxied call had a goroutine, and woke others for each of its two answers from the sink.

## The prototypes

These are figures of prototypes on 87737a38, in µs of the edges' CPU for an effect, on ten noisy cores. In a pair, both builds are edges of one drill.
[experiments/edge-loops](../experiments/edge-loops) has the first five patches.

| step | pairs | gain |
|---|---|--:|
| loops with their own links, their own HTTP server and no door | 85.0→64.9, 86.4→68.8 | 19 |
| proxied calls on the loops, cut into steps | 64.9→47.1, 68.8→50.6 | 18 |
| their own TLS records, with prefetching | 56.1→47.8, 49.7→42.1 | 8 |
| cheaper checks of names and escapes at the proxy | 47.8→44.7, 42.1→39.8 | 3 |
| JSON with no message in between | 46.8→39.7, 37.7→34.8, with other patches | unclear |

Together they took 36.4 and 37.4 µs, against 86.4 and 77.1. io_uring gained nothing. A third loop cost 29.1 µs against 26.2, and one loop in place of two saved the nodes about 8.
They bypassed all shedding: in a fivefold peak the certificate's p99 was 202 ms against 38. They gave a silent leader up only after a second, and a stopping edge could lose an answer.

## The design

- **The door, the connections of frames and the hot connections stay.** Nodes need them anyway, and they have the exact bounds and the rules for stopping. Only what lies behind the door is new. The prototype's second server was a second copy of those rules.
- **Each loop has links to the leaders** (`server/forwarder`). A request is copied once, into its batch. The client's own rules say when to give a call up, so failover is written once. A link that is not well leaves its calls to the client.
- **The loops in use follow the load.** One more is added when they work 70% of the time, and a socket moves at its next message.
- **A proxied call is the ordinary handler, run as a coroutine** (`wire/onloop`). The prototype cut the handler into steps, which copied its flow and left OAuth out. A coroutine can leave the loop at any line, and go on in net/http.
  It keeps the handler's contexts and timers, and net/http's writer and parser for the upstream. Connections to an upstream move between a loop and the shared pool, so a streamed answer costs no new handshake.
- **crypto/tls stays.** Records of our own need its private fields, and one write by crypto/tls while a loop has the keys would repeat a nonce.

## What each step gained

These drills had `real-fleet`'s mix, 5,000 roots, 4,000 connections and three edges, on ten cores of a machine whose other cores were crowded. The same work cost up to twice what it had in the prototypes' runs, so compare only within a row.
In a mixed drill each edge was another build. Figures are µs of an edge's CPU for an effect.

| drill | 87737a38 | heads and JSON with no message | and the loops' links | and proxied calls, with the cheaper checks |
|---|--:|--:|--:|--:|
| mixed, 15,000 a second | | 144.9 | 126.5 | 120.1 |
| the same | 132.5 | 132.3 | | 105.0 |
| the same | | 154.3 | | 128.3 |
| one after the other, 20,000 | | 106.8 | 93.9, 98.8 | 86.1 |
| one after the other, 15,000 | | 143.7, and one run collapsed | | 119.1, 124.3 |
| mixed, 12,000 proxied calls alone | | 280.8 | 276.0 | 248.9 |

**So an edge saves about a fifth, where the prototypes saved half.** The links save about a tenth, the proxied calls 5 to 10%, and the first step showed no gain. The cheaper checks were not timed by themselves.
System calls are now 45% of an edge's time, and the largest part is the one write to each caller. The proxy's handler is half of a proxied call, with no step that stands out: the coroutine keeps all its allocations, which the prototype's steps did not.
No run broke a promise. Letting the beat begin at 16 open calls in place of 64 gave 122.9 against 128.3 in one mixed drill, which is too little to make small fleets wait.

At 200 calls a second, a call took 2.14 and 2.77 ms at the median, against 2.40 and 2.74 before the links. Its p99 was 5.4 and 7.0, against 4.5 and 6.3.

`BenchmarkEdge` gives an edge two processors and 8,000 proxied calls a second. A call cost 204.8 and 187.8 µs, against 212.0 and 199.7 at 87737a38, and the prototype had reached 80. Its median was 13.7 and 15.0 ms, against 14.0 and 5.4.
**That is hardly a gain.** We guessed that a backlog sent most calls to the general path, but 71 and 79% of them ended on a loop. By a profile, such a call costs about 170 µs: a third in system calls, and most of the rest spread over the handler.
So the changes of thread were a small part of a proxied call. The next step is to make the handler itself cheap, with no maps of headers, contexts or timers for the usual call. The prototype's figure should first be taken again beside this build.

**A deep peak first went worse.** It had five times the calm 10,000 effects a second for 8 s, which is more than the ten cores carry. Every build fell into the HTTP callers' loop of timeouts and handshakes.
On a loop, proxied calls took no turns by root, and only their first step was bounded by the loop's round. So a loop with a backlog now leaves them to the general path. The machine was quieter in the last three rows, so they do not prove that this was the cause.

| build | effects confirmed, of 550,580 | the generator's lateness at p99, s | certificate p99, ms |
|---|--:|--:|--:|
| before the links | 468,627 and 502,223 | 2.2 and 0.8 | 213 and 68 |
| all steps, with proxied calls on the loops in a backlog too | 422,577 and 480,361 | 2.4 and 5.1 | 217 and 125 |
| before the links, again | 519,862 | 0.6 | 209 |
| all steps, as they are | 518,144 | 0.6 | 124 |
| and handshakes also wait after a round of 8 ms | 524,941 and 529,271 | 0.5 and 0.4 | 502 and 53 |

The last row is `long-rounds.patch`, whose gain is within the noise. The leaders' credit was not among the common refusals in any of these runs, so only its tests show what it does.

## Waits

The prototypes' calls averaged 53 ms before a collapse, while seven cores idled and about 24 threads waited for one. We suspected the beats: all edges sent to all nodes at the same instant of each 4 ms, so all nodes ran at once, and then all edges.
Each node's beat now has a phase of its own, which all edges share. **This has not been measured at full size, and the cause is still only a suspicion.**

On ten cores that were 85% busy, an edge's threads waited for a core three to six times as long as they ran: 450 µs for an effect with all steps, against 710 before the links. An edge gives way to the nodes on purpose, so each change of thread costs it such a wait.

A busy loop also reads a node's answer only at its next tick, which adds half a millisecond on average, and a proxied call has three such answers. So a loop with at most 8 calls open does not tick, and one with at most 64 does not wait for the beat.

## Admission

A leader that keeps up has no bound but the door's. Once most answers of a group have been over 200 ms late for half a second, a loop limits what it has under way there to three quarters of what it had.
The limit then falls or rises by an eighth every 100 ms. Roots share it by the rule of `base/share`, and the rest is refused before it is copied.

- **The limit is for each group, and not for each node,** since a partition without a leader would fill a node's.
- **Distance is no lateness.** The link's last ping is taken off.
- **A slow upstream is no lateness.** A slow commit at an external service counts for nothing, unless the node has shed it. This needs no new frame, so it works with nodes of 0.7.0.
  It is also blind to a sink that has only external services, and is late by less than the 250 ms at which it sheds.
- **Settlements and checks have links of their own,** and revokes, renewals and heartbeats keep the client's.

An earlier prototype had one credit for each node, and aimed at 150 ms from a call's arrival. At 1.8 times capacity it cut the certificate's p99 from 1,210 and 998 ms to 126 and 293. It took slow upstreams for overload, and then failed 35% of effects, until nodes reported their own delay.
Credit alone also livelocked at 2,000 effects a second, with frames 3.5 s old in their sockets. That is why the loops' own shedding has stayed.

## A second reader's attempt to break it

**A loop could block.** A call first asked whether the settings and the secrets would be at hand for the next 200 ms, and then used the code that may wait. After a pause between the two, the loop waited for the authority, the witnesses or the disk.
By the code, no pause was needed: another call's 401, or new secrets, could come in between as well. The gap is microseconds, so only a test with a fake clock showed it, in which the loop waited a second.
A longer margin would only have made it rarer. Now the call is passed down to each wait, and leaves the loop there. The margins are gone. This change was not timed.

With that change, 12 to 30 agents made about 37,000 proxied calls on kept TLS connections to one edge, in five runs. One ran under the race detector, and two had an HTTPS upstream.
The agents pipelined, hung up and half-closed at random. Answers were small, slow, large, chunked, compressed, streamed, or quoted the credential.
Meanwhile roots were revoked, suspended and rebound, carriers were stopped, the key was rotated and replaced by OAuth, and the upstream closed its connections and answered 401.
Nodes were killed and paused, and the edge was paused, cut off for up to 6.5 s and stopped with SIGTERM.

No effect followed an acknowledged revoke, no permit stayed open, no agent got another's answer or a secret, and no process crashed. The revoke after each fault took at most 234 ms.
Two requests reached the upstream twice, both after a 401, which is the attempt with the renewed token. In the first run one request that had reached the upstream was answered `REVOKED`.
A revoke between a 401 and that second attempt would give this, but the run did not record the request's path, and a run with many more 401s and revokes did not repeat it.

The frames' and JSON calls' links were read, and ran only as the proxies use them. The load was low, so no socket was made to move between loops.
A loop still writes the log's lines itself, so a log that blocks would stall it.

## What is left

The loops still rest on older mechanisms for their own overload: the two states of shedding, the guests, the detector of stuck addresses, and on the general path `client/backlog.go` and the proxies' window. The next steps are these.

1. **Give each call its age from the socket.** A loop knows how long a socket waited. Add that to the lateness, and refuse a call unread if it is older than its caller would wait. That replaces the states of shedding and the door's probe.
2. **Let the general path take the same credit,** which must then be shared between goroutines. That replaces the backlog's window and the proxies'.
3. **Have nodes say their own delay in each pong,** from version 8 on, for sinks with only external services.
4. **Start handshakes in waves that fit the loops' idle time,** which they now measure. In the prototype that alone mended a mass reconnection, with no failed effect against about 700, but without credit it slowed certificates.
5. **Refuse spawns while effects are refused,** since a spawn whose effect fails is wasted. Tell the SDKs in the refusal how long to hold back.

Large, streamed and compressed answers, jobs and AWS signatures still cost what they did, and so do frames of over 16 KiB.
