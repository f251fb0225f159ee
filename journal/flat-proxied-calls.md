# A proxied call stays flat, and still misses 1.5 times nginx

## The problem

Most users reach rootfence through the proxy. The goal is that a proxied call costs an edge at most 1.5 times what it costs nginx in the same run.
[Moving the handler onto the loops](edge-loops.md) had barely gained. At d8cc11fb, `BenchmarkEdge` gave 215 µs for the edge and 95 for nginx, at 8,000 calls a second.
A call made about 150 allocations, of over 11 KB in all. The profile had no step that stood out.

**The floor** is the system calls. A call needs a read and a write on each side, which take about 30 µs here, since a write on loopback also runs the receiver's half.
The links to the sinks add 12 to 18 µs at this rate, because two loops each write to three leaders in nearly every tick. TLS adds about 4. So the floor is near 50 µs, where nginx takes 65 to 95.

## What was built

Each rule of the proxy is still written once, so nodes' proxies and the slow, large, streamed and OAuth calls at an edge run most of the new code too.

1. **The upstream's request is spelled straight into bytes** (`outbound/small.go`), with no cloned header and no `http.Request`. An answer that a loop has read whole is parsed once.
   Signatures, forward proxies, `HEAD`, odd targets and bodies over 8 KiB still go through net/http. Three fuzz tests hold the new bytes and answers to net/http's.
   **The rules are asked once for each header's name** (`httpguard/nameuse.go`), in a table of 256 places. A map that is copied on each new name would, by estimate, let one request with 800 names hold a loop for milliseconds.
   **The time limit has one timer,** and watches the agent and the fence only once that has fired. It had two timers and three watches of contexts. A grace of a minute or more can now begin up to a second later.
2. **The calls of one pass make their system calls together,** after all have run the handler's code (`Runners.Gather`).
3. **A call's parts are one allocation,** one walk of its header says which later walks can be skipped, and its admission and settlement are encoded in the loop's own buffer.

A call now makes about 70 allocations, of 9 KB. It still has two maps of headers, two contexts that can be cancelled, and one timer, and its token is parsed five times. All five together take under 2% of the profile.

## Measurements

The machine was shared, and the same build varied by half within a minute. So several builds ran as edges of one cluster, with two processors each, on eight cores. They and nginx took turns at bursts of calls, on 1,500 TLS connections each.
Figures are µs of CPU for a call. **Compare only within a row.** No call failed, except where the text says so.

| bursts | d8cc11fb | step 1 | and 2 | and 3 | nginx |
|---|---|---|---|---|---|
| 2 s at 8,000 a second, on full cores | 205, 180, 183, 215 | 176, 159, 158, 171 | 164, 172, 155, 197 | | 98, 91, 86, 89 |
| 2 s at 6,000 | 192, 185, 110, 120 | 155, 140, 101, 96 | 159, 119, 84, 109 | 102, 94, 73, 145 | 75, 65, 63, 69 |
| 2 s at 8,000 | 213, 185, 134, 129, 131, 140, 156 | | | 138, 130, 106, 114, 114, 126, 131 | 73, 66, 65, 62, 68, 69, 67 |

In the first two rows, no build left calls to the general path in a backlog. In the last, d8cc11fb is as it was, and the new build also has the [new admission](admission.md) and the timings of steps.
Its p99 was 31 ms against 78. A sustained run of `BenchmarkEdge` gave step 1 163 µs against 175.

**So a call costs about a fifth less, and the goal is missed.** In five later runs of 11 to 25 short bursts, the edge's median was 1.6 to 1.8 times nginx's. It was 1.9 in the last row, whose bursts each begin with new connections to the upstream.
Step 1 gains about 15%. Step 2 shows no gain beyond the noise, and stays because it is small and adds no pass. Step 3 gained 13 to 36% in three bursts of four, and lost a third in the other.

**The largest loss was not in the handler.** At d8cc11fb a loop with a backlog left its proxied calls to the general path, which is costlier, and each such connection then stayed away for up to 64 requests.
In one run only 20,000 of 73,000 calls ended on a loop, and the median call took 323 ms. Without that rule, the next run cost 175 µs in place of 215. The new admission has removed the rule.

## What failed

The same Go code takes several times longer here than its instructions explain. We guessed at three causes, and all three guesses were wrong. [experiments/flat-proxy](../experiments/flat-proxy) has the patches.
Each figure is the median of 13 to 25 bursts of 0.8 s, at 8,000 a second.

| guess | change | without | with | nginx |
|---|---|--:|--:|--:|
| a call's stack and objects have left the cache when it goes on | `fetch.patch` fetches them first | 109 | 107 | 68 |
| new memory misses the cache | `reuse.patch` uses a call's three largest objects again, which is unsafe as it stands | 132 | 134 | 81 |
| the code misses the table of pages | `huge-code.patch` moves it onto huge pages | 145 | 150 | 81 |
| the beat delays admissions | no beat; the median call took 11.7 ms against 11.9 | 109 | 106 | 68 |
| each pass has a large fixed cost | one loop in place of two | 125 | 110 | 76 |

In the second row, 7% of each edge's calls failed, because the callers did not yet connect again when the edge asked them to.

**Only the last guess held.** With two loops a pass has about four calls at each step, which share the writes to three leaders and the reading of cold code. One loop reaches 1.45 times nginx.
But it is then nearly 90% busy, and the median call takes 21 ms against 11.5, so the edge still adds a loop at 70%. What stands in the way is about 40 µs of system calls, and 60 to 70 of Go code in which no function has more than 3%.
The prototype reached 80 µs with a second copy of the handler's flow that left OAuth out, and with TLS records of its own.

## The waits of one call

A drill of 18 s had ten services behind the proxy, 5,000 effects a second, three edges and eight cores, which were 38% idle. It failed no effect. Its live p99 was 31 ms, and its certificates' 11.

| wait, in series | mean, ms |
|---|--:|
| in the caller's socket | 0.3 |
| the admission: the edge's batch 0.2, the sink's queue 1.7, its commit 0.6, and the way there and back | 3.2 |
| the upstream | 0.8 |
| the settlement, with the same parts | 3.1 |
| the whole call, as its caller saw it | 8.2 |

The edge's own ticks and beats are a small part, and the two waits for a sink's round are the largest. Neither commit can go. The admission is the fence.
An answer before its settlement would have no receipt, and a retry just after it would get `IN_PROGRESS`. `workloads/real-fleet-proxied.json` has the goal of 50,000 a second, and has not been run at that size.

## Two faults that users met

**Bursts of calls paid for new connections to the API,** since the proxy dropped a connection after an idle second. A request that crosses the server's closing leaves its permit open, so the proxy must close first.
It now keeps a connection for half of the time in the answer's `Keep-Alive: timeout=`, up to 30 s, and such connections may take a hundredth of the limit on open files. Eight bursts of 40 calls now open 42 connections.
An API that sends no such header still gets one second. To learn its time by trying would be a guess about every server behind its balancer.

**An agent that read three times as fast as it must was cut off.** Linux wakes a writer once a third of its buffer has drained, which was over a megabyte, while the port allows 10 s for each write.
A connection that has been sent 256 KiB now holds only 64 KiB unsent (`TCP_NOTSENT_LOWAT`). A write cannot be tried again after its deadline instead, since that breaks TLS.

## A second reader's trials

A model that had not written the change sent the same bytes through an edge of 0.7.0 and a new one, on kept connections with TLS. It drew odd methods, targets, headers, bodies and answers at random, and compared what the API and the agent got.
Of 1,913 pairs, 7 differed, apart from `Server-Timing`. All 7 were event streams that one edge relayed and the other sent whole, as happened both ways round.

Other runs gave each call a body and a header of its own, while secrets rotated, OAuth tokens were ended, nodes were killed and paused, and roots were revoked, stopped and suspended, and carriers rebound. The API quoted its credential, also across two chunks, and was slow, closed or broke off.
In over 100,000 proxied calls, no call got another's bytes or a secret, acted twice, acted although it was refused, or acted after an acknowledgement. Two of the runs had edges or nodes of 0.7.0, and two had the race detector, which found nothing. Resolvers were not tried.
Over 74 rebinds with no fault, one call of a rebound carrier did not succeed. Its reason was not kept, and that run had one `STALE_VIEW`.

## Left alone

Refusing a second service at a host where either uses OAuth would delete `outbound/siblings.go`, and each new token's wait. It was not built.
The control group does not know that a service uses OAuth until its first token is recorded, since that is said in a credential file. So `service add` cannot refuse the pair.
The rule would also hold a cluster's version back until its pairs were declared, and one API under two host names would lose the protection that it has today. The two cases in which a token shows stay open.
