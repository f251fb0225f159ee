# Edges in overload, and what a call costs them

## The problem

[An overloaded edge did not recover](the-real-fleet-through-edges.md#overloaded-edges-do-not-recover), and each further effect cost it about 55 µs against a floor of 10.
We expected event loops to mend both. **They mend most of the first, and none of the second.**

Unless it says otherwise, each figure is one run on 8 cores of a shared and very busy machine, in a cut of `real-fleet` with one edge and 2,000 roots.
The edge's threads waited for a core about as long as they ran, or longer, and the generator was always late. So the runs compare designs, and prove nothing about speed.

## Three causes

1. **A refusal cost nearly as much as a call,** since both need a read and a write. Workers try five times, so refusals took the whole edge.
2. **Go's scheduler divides time among goroutines.** Two thousand proxied calls and handshakes thus got most of it, mostly for callers that had given up.
3. **A pool of HTTP/1.1 callers stays stuck by itself.** Once its queue is a timeout long, it sends each call with no time left, hangs up and connects again. An idle server does not help.

## Loops

`base/readloop` reads the connections of frames and of hot JSON. A connection's goroutine lends its socket to a loop, and takes it back for whatever may have to wait, so the unusual cases keep their old code.
A loop that falls behind finds many frames in each socket, and takes them with one read. It refuses them with one write. Proxied calls and handshakes get a few turns in each of its rounds.

The edge had two threads and 2,000 callers. They offered 6,000 effects a second, which is 9,000 calls, and 26,000 more for 6 s. The runs took 16 or 18 s, and the last 30.

| design | effects that failed | calls confirmed in a second, from the peak's third second on |
|---|--:|--:|
| commit 1779f0d4 | 82% | 200 to 5,200 |
| goroutines, where a refused connection [rests](../experiments/resting) for 150 to 300 ms and is then read at once | 70% | 1,500 to 6,500 |
| loops that hardly shed, because of a wrong threshold | 31% | 5,700 to 25,000 |
| loops whose long rounds let in more handshakes and proxied calls | 38% | 9,500 to 14,800 |
| **loops with one handshake and eight proxied calls in a round** | 9%; 6% | 4,800 to 37,300; 8,700 to 45,900 |

The resting design is a fifth of the code, and we hoped that it would replace the loops. It leaves the second cause as it was.
With the loops, most of the effects that fail are proxied ones, whose callers lose their connections and get few handshakes.
In the last run the rate was near its base 4 s after the peak, and steady after 10 s. The goal was 3 s.

These attempts failed on the way. The first three ran with other rates, and JSON callers kept a connection for a whole timeout from each send.

- **Refusing all that had waited 100 ms, with no bound on proxied calls.** The loops got a fifth of the edge's CPU and net/http two fifths. Waits reached 4.5 s, and 70% of the effects failed.
- **A write for each refused frame** took a third of the CPU, until a turn's refusals were gathered.
- **Counting a slow handshake as several starts.** An edge with one thread still made only one round a second. Turns in the rounds replaced it.
- **Shedding as soon as a wait passed 100 to 150 ms.** On a quiet machine of 32 cores at 60,000 a second, which the edges carry with half their threads, this refused 10,000 calls and raised the live p99 from 129 to 362 ms.
  When the host took 1% of the time, 10,934 effects failed, since each stall's refusals came back as retries. A loop now sheds only after a whole second of long waits.

**Serving 90% of the best rate at twice that rate is not shown.** With five attempts and no budget, about seven calls are refused for each that is served.
A refusal could then cost only a sixtieth of a call, or under 1 µs. To copy and decrypt it takes several. Only callers that hold back can close that gap, and no server sends a Credit frame yet.

## Stuck pools

[experiments/hastycallers](../experiments/hastycallers) has 250 JSON callers and an idle port, whose backend takes 20 ms and stalls once for 2 s.
An edge now finds an address whose new connections keep hanging up, and refuses their first calls. A refusal comes before the caller hangs up, so the connections stay and the queue empties.

| seconds from the stall's end until a second's calls were nearly all confirmed | 2,200 calls a second | 4,400 | 6,600 |
|---|---|---|---|
| serving every call | over 7 in all four runs, at about 230 a second | the same | the same |
| refusing a new connection's first 100 ms | 2, 4, 1, 1, 2 | 1, 6, 1, 1, 1 | 3, over 7, 3, 1, 3 |
| and starting those connections in waves, every 200 ms | 2, 2, 1 | 2, 2, 2 | 3, 1, 2 |
| **refusing, but only if a third of the address's new connections hang up** | 1, 1 | 3, 1 | 4, 1 |

The waves gained nothing. The last condition keeps a few impatient callers behind a balancer from having everyone's new connections refused.
In the drill, one edge also recovered without these refusals, from a pause of 3 s and from a reconnection. With them more effects failed after the pause, 8,749 against 3,482.
After the reconnection, 5,300 callers were back in 3.4 s with them and 2.9 s without, and no effect failed.

We also thought of having the drill's callers start their timeout when they send, as the SDKs do. That would have made the drill easier, so they are unchanged.
Resumption would not help the drill, whose every handshake is a full one, and the keys are already P-256.

## The cost of a call

The edge had four threads and 3,300 callers, at 14,000 effects a second. The figures are percent of a core. The generator's shows how the machine varied.

| each change by itself | edge | nodes | generator |
|---|--:|--:|--:|
| commit 1779f0d4 | 173, 173, 172 | 343, 308, 304 | 117, 118, 112 |
| **loops,** which all rows below have | 169, 162 | 352, 314 | 124, 115 |
| a tick of 2 ms | 154 | 308 | 112 |
| system calls that bypass the scheduler | 157 | 306 | 116 |
| `GOGC=500` | 160 | 334 | 127 |
| settlements wait for the 4 ms beat | 164 | 278 | 117 |
| **huge pages** | 149, 159, 151, 152 | 319, 310, 331, 306 | 121, 123, 116, 115 |
| *together:* those five | 143 | 336 | 119 |
| huge pages, and settlements that wait | 142 | 270 | 111 |
| huge pages, and **the drill's readers poll eight times before they wait** | 153, 150 | 305, 318 | 104, 103 |

**The loops save no CPU,** and on 32 quiet cores an edge took 2.1 cores with and without them. [The bare server](frames-server.md) had promised 15 µs a call.
But in a whole edge the scheduler was only 4% of the profile, and a loop adds a copy and a poll.

Huge pages save a tenth. The longer beat may save the nodes as much, but it keeps permits open for longer, and its runs had the most stalls, which also enlarge batches. It needs a quiet machine.

The profile is now flat. Writes to callers take 21%, the loops 28%, the proxy 24% for a ninth of the effects, writes to the nodes 12%, and allocation and collection 8%.
The next thing to try is to serve proxied calls without net/http's server.

## A second reading

It found two faults. Each has a test that failed before the fix.

- **Strangers could have an address refused.** Hang-ups counted with no credential, so about 160 connections a second from behind a balancer got the first calls of all its new connections refused.
  Eight of the hang-ups must now be by callers whose token or key a node has accepted. We do not ask that of all, since a proxied call that is left early is never identified.
  The experiment's pool still recovers, in 1 to 2 s at both 2,200 and 4,400 calls a second. One agent with a valid token can still cause the refusals.
- **Every arrival still woke Go's poller.** A loop's bell was a one-shot entry, which the kernel disarms only when its event is taken, and nobody took it. The loop now disarms it.
  That showed no gain at 9,000 effects a second through three edges, where the whole cluster took 608 µs for each effect before and 607 after. Busier edges were not measured.

We looked in vain for a step at which one caller blocks a loop, a reused descriptor or buffer, bytes left in TLS, an answer to the wrong call, a refusal after a call has been passed on, and a shed settlement.
A stop and an eviction of lent connections now have tests, which passed at once. A process with no descriptor to spare still loses a connection whose loan ends, and that has no test.

A peak of 13 times the base rate and then a paused edge gave no violation, and 0.8% of the effects failed. The generator fell 4 s behind, so that run says nothing of recovery.
One earlier run of `small/edge-faults.json` had failed 36 effects, and its report was not kept. Three more runs failed none, with longest outages of 418, 759 and 474 ms, so the cause is unknown.

A proxied call's settlement passes no window and no loop, but waits for its link's beat. We timed that wait in each of three edges, at 9,000 effects a second.

| settlements leave | wait's p50, ms | p90 | acknowledgement's p50, ms | p99 | µs for each effect |
|---|--:|--:|--:|--:|--:|
| **at the next beat,** in two runs | 0.1 to 0.2 | 2.9 to 4.6 | 15.5, 15.5 | 99, 43 | 608, 607 |
| at once | 0 | 0.8 to 0.9 | 16.3 | 90 | 614 |

Revokes showed no gain on that crowded machine, so the beat stays.

## Not replaced

The door's probe of the scheduler is still the only bound on gRPC, on large frames and on nodes. `rpcserver/meter.go`, `sinkapi/excess.go`, `connlimit/pace.go`, `relay.Workers` and `edgeproxy/window.go` remain too.
They bound memory, a node's work or open permits, and the loops bound none of those. Proxied calls share the loops' rounds, but do not pass the door.
