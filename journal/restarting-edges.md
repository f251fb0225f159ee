# Restarting edges fails no call

## The problem

Three scripts restarted edges in turn behind the manual's own balancers. HAProxy cut the calls of 8 s that a stopping edge was still answering, nginx answered 502, and the last edge to restart got no callers.

## Long calls

The configuration had `on-marked-down shutdown-sessions`, and a stopping edge fails its checks. We removed it. An edge that is cut off already closes its connections, and `tcp-ut` ends those to a machine that has died.
The price is that callers at a frozen process now wait for their own timeouts.

We first planned the usual notice, in which an edge fails `/readyz` for some seconds with its port open. The manual's balancers need none, since they try another edge when refused.
Behind the old configuration it would cut every call under way and not only the long ones, and callers that were told to leave would come straight back under `leastconn`. It was not built.

## 502

nginx cannot be told to retry only a refused connection: `proxy_next_upstream error` also repeats a `PUT` that an edge has received. The configuration now sends a 502 to a second location, which tries again only if `$upstream_bytes_sent` is 0.

The edge also closed its idle connections at once, and a request that crosses such a close is lost with no way to tell that it did nothing.
A stopping edge now closes its port, answers with `Connection: close` until no call has come for 250 ms, and only then closes the rest. Frames that cross a GoingAway are served for a second.
A connection that was idle for that long can still meet the race, which HTTP/1.1 cannot avoid.

## No callers

| way | against |
|---|---|
| edges report their counts to the nodes, and the fullest sheds | a new message that nodes would have to trust, and edges behind different balancers differ for good reasons |
| an edge sheds after a sudden influx | under `leastconn` the callers all go to the edge that restarted before, which cannot tell that from its own start |
| an edge sheds a few, and goes on if they do not come back | callers that come and go hide the signal |
| **each connection reaches an age** | handshakes all the time |

Only the last was built. Ages are spread from 20 s to 4 minutes, so 10,000 connections make about 77 handshakes a second. Three edges with 30 callers each had 36, 39 and 15 within a minute of the last restart, with no failed call.

A Go client took any GoingAway for a failure, and waited 30 to 300 ms before it dialled. An empty one now means that the server is well. Clients of 0.7.0 still wait.
gRPC callers get no age, since the server's single GOAWAY refuses the streams that cross it.

With the old configurations, the new test of a rolling restart lost 2, 2 and 5 calls. In a trial that restarted all six nodes under the same callers, none failed.

## A second reader's trials

A model that had not written the change drove edges with TLS, whose ages were cut to between 0.5 and 3 s. Two runs of 20 s, with the Go client of this release and that of 0.7.0, lost none of about 14,000 calls in frames, in JSON and through a proxy.
Two more had Go guards hold permits for up to 2.4 s and revoke on the same client, while the edges were stopped in turn. All 18,394 acts were in the ledger, and each revoke was acknowledged within 3 s.

No JSON or proxied call was lost to SIGTERM in any run. A Go client that was told to try only once got `UNAVAILABLE` for 8 calls in one run with three stops, since it dialled the closed port. Those calls had no effect.

## What the ages cost

Each row is one run of 45 s at 11,000 effects a second on 8 cores, in this order.

| | µs an effect | live p99, ms | certificate p99, ms |
|---|--:|--:|--:|
| with ages | 430 | 36.1 | 15.4 |
| without | 434 | 32.9 | 15.6 |
| with | 467 | 40.5 | 22.5 |

The last run was already slower in its first 20 s, when no connection had reached an age. So these runs cannot show the cost, which we estimate at under 1 µs an effect. It was not measured at full size.
