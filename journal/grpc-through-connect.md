# gRPC through net/http and Connect

**Problem.** Callers met five servers, and grpc-go's was the costliest to keep. It neither bounds nor reports a connection's memory, and it ends a call with no reason when a message is too large, compressed or cut short.
So 500 lines followed HTTP/2's frames beneath it in both directions, rewrote lengths before it saw them, wrote a GOAWAY between its frames, and called two methods that it does not document.
No SDK needed it, apart from the Go client's fallback of 363 lines. The edge was about to be rebuilt, and each of these would have had to be carried along.

| option | why not |
|---|---|
| keep grpc-go | the reasons above |
| drop gRPC | the manual promises that a stock client works |
| write gRPC's framing on net/http ourselves | it is about as short, but the status, its details and the timeouts are the library's job |
| **net/http's HTTP/2, and the Connect library that serves JSON already** | chosen |

These were weighed on paper. Only the last was built.

**How memory is counted now.** net/http gives each call its body, and a handler reads that at once, so a wrapper counts it (`grpccall.go`). The wrapper also refuses a bad prefix with a reason, and closes a connection whose message takes over 30 s.
Bytes can pile up unseen only in a stream that is not being read. A unary call closes its body after one message, so that leaves a stream of batches which is beyond its credit. Such a stream counts its whole window of 4 MiB while it waits.
The first idea was to count all bytes that the socket gave, less those that handlers took. Frame headers and pings would have added up for ever, and evicted a busy, honest caller.

**One trap.** net/http returns the connection's window only as handlers read, where grpc-go returns it at once. With the old window of 16 MiB, four waiting streams would have held up every other call on their connection, revokes included.
The connection's window is now 1 GiB, and the pool bounds the memory. `TestStreamsThatAreNotReadHoldUpNoOtherCallAndAreCounted` has eight.

**The Go client's fallback is gone.** It served nodes of 0.5.0, and balancers that pass only HTTP/2. Keeping the second use meant a second transport for every later change to the client, so the changelog has the upgrade step instead.
The client's tests had used only that fallback, since their fake nodes spoke gRPC. They now run on frames, which is what users run.

**What stays.** The generated stubs in `api/apiv1` are public, and describe the services to all three servers, so grpc-go is still a dependency. The product opens no connection with it and serves none.

**What went wrong.**

- The library's default limit on a message is 4 MiB, and ours is 8. A test of large batches found that.
- A test of hostile callers sent messages of 31 MiB, and waited for the node to run short of memory. Those are now refused unread, so it waited for ever. It and its workload now send four times as many messages of 8 MiB, which are read.
- The tests that make old releases' data used today's client, and so the fallback. `test/stockgrpc` has a small bridge for them.
- A GOAWAY can only leave with a call's headers. A stream of batches that an edge ends is therefore followed by one more on the same connection, which lasts up to 5 s.

**Stock clients.** grpcio, grpcurl and grpc-go were run against real nodes and edges with TLS, on this server and on 0.7.0's. They made unary calls and both kinds of stream, and read a certificate of 1.4 MB and a `PENDING` of 3,000 roots.
grpcio also tried deadlines, cancellation, pings every second, oversized messages and a server that stops. Two answers differed, and neither for the worse.
A call that names `deflate` and sends a plain message now succeeds. Details beyond a client's limit now fail with that client's own message, and not with a reset.

The Go client gave no advice behind a server that speaks only HTTP/2, unless that sent a TLS alert. Go's TLS sends none, and a plain port answers with a frame. Both now name the balancer.

**The cost.** One grpc-go client made unary commits one at a time, on a crowded machine with the data in memory. Each range has six runs of 1,000, from two clusters, so the figures are rough.

| | median, 0.7.0 | median, now | the called process's CPU for a commit, 0.7.0 | now |
|---|--:|--:|--:|--:|
| at a node | 1.0 to 1.4 ms | 1.3 to 1.7 ms | 0.56 to 0.97 ms | 0.84 to 1.20 ms |
| at an edge | 1.1 to 1.5 ms | 1.0 to 2.0 ms | 0.48 to 0.67 ms | 0.44 to 0.97 ms |

A node seems to spend about 0.3 ms more. That includes the release's other changes, and at an edge the difference is within the noise.
