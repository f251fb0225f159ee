# The cost of a proxied call, and its bound at an edge

## The problem

The goal is 7,000 proxied calls a second for each core of edge, which is 143 µs a call. The prototype did 4,000, and collapsed without a bound.
The floor is about 11 µs of system calls and encryption. A proxy on net/http that does nothing else took 105 µs, and nginx 51.

## Method

`BenchmarkEdge` in `guard/httpguard` sends small POSTs over thousands of TLS connections to one edge with two processors, and counts the edge's CPU alone.
Every run is listed. They had 8 cores of a shared machine, whose load was between 40 and 110, and the same build varied by a quarter. Each row lacks one change.

| µs a call | 512 callers, as fast as they can | 8,000 calls a second |
|---|---|---|
| **as built** | 143, 132, 109, 118 | 188, 186, 182, 177 |
| the guard starts a goroutine for each admission and settlement | 170, 171 | 196, 192 |
| net/http's `ClientConn` calls the upstream | 177, 162 | 176, 181 |

So a busy edge serves 7,000 to 9,100 calls for each second of CPU, and one at half its capacity 5,500. With eight processors and 8,000 calls a second, a call took 254 and 257 µs, and 261 and 266 with `ClientConn`.
**The goal holds only near saturation.** Below it, threads sleep and wake for single calls, and batches are small.

## What changed

**The client calls the guard back,** and one goroutine takes all the answers that have arrived. The client already sent calls in batches. A node's own guard had batches before, and takes the same steps.

**A connection to an upstream has no goroutines.** `ClientConn` has two, and each call passed through both. The caller now writes a small request and reads its answer itself, still with net/http's `Request.Write` and `ReadResponse`.
A large request gets a goroutine, since a server may answer before reading it. Two wrappers that kept net/http from closing or reading the socket are gone. Interim answers such as 103 no longer reach a caller in observe mode. They never reached one with a token.

The first version of this took a broken answer for a whole one. The body from `ReadResponse` reports a break only once, and then a plain end, and the MCP gateway reads twice. `ClientConn` had repeated the error.
`TestOutcomes` in `mcpguard` found it.

## The profile

This is at 8,000 calls a second on eight processors, and the parts overlap. System calls on sockets take 22%, the scheduler's search for work 12% and its futexes 9%, allocation 9%, and sending to the nodes over gRPC 12%.
The proxy's own checks of the request take 7%, and no function of theirs over 1.5%.
The next step would be to leave net/http's server, which saved 40 µs in a bare proxy. That means porting all of `httpguard`.

## The bound

An edge that takes every call runs them all slowly, so each permit stays open for longer, and a revoke waits for it. With 3,000 callers that never pause:

| calls that may be asking for a permit | served a second | a permit is open for, ms | refused, of 30,000 |
|---|---|---|---|
| any number | 7,453; 7,800 | 201; 184 | 0 |
| 256 for each processor | 8,791; 9,044 | 174; 160 | 0 |
| **64 for each processor** | 8,792; 9,169 | 37; 30 | 0 |
| 64, with a wait of 0.25 s in place of 1 s, and 4,000 callers | 4,068; 4,678 | 133; 98 | 18,098; 17,725 |

The last row was the first guess. A refusal costs so much in net/http that callers who retry at once displace the work, while a waiting call costs nothing.
The prototype allowed 256 calls under way in all. That would stop at 256 calls a second with an upstream that takes a second, so only the admission counts here.
A place is taken back after 20 to 40 ms, or a partition without a leader would soon hold them all.

The bound is the proxy's own. A proxied call costs several times as much as a forwarded one, and most of that comes after its admission. The nodes' proxy ports have only their older bound of 4,096 calls for each service.
