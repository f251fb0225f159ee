# The transport between nodes

## The problem

Replication sends many small frames, and some that must never wait behind a snapshot or a storm of calls. The spikes put a message on a gRPC stream
at 166 µs of CPU when one is in flight, against 121 on bare TLS, and streams that share a connection share its losses. So each lane is a TLS
connection of its own, with a length before each frame.

## Who writes

A profile of 39 nodes at 100,000 effects/s showed 15% of all samples in the transport's reading and writing, and 6% more in `futex`. Handing a frame to
the link's goroutine is one of those wake-ups. The rival lets the sender encrypt and write by itself when the link is idle, without blocking
(`experiments/peer-inline-write/inline.patch` in commit 6d30ab2, against e0cd95a).

The runs alternated, with `experiments/runtime-settings/workload.json`, on a 32-core AMD EPYC that other work kept at a load average of 25 to 45.

| | the link's goroutine writes | the sender writes |
|---|---|---|
| 39 nodes, CPU µs for each effect | 121, 120, 109 | 116, 110, 90 |
| 39 nodes, live p99, ms | 24, 41, 36 | 22, 34, 139 |
| 3 nodes that host every group, CPU µs for each effect | 69, 78, 71 | 76, 76, 71 |
| `BenchmarkStream`, bursts of 4 KiB frames, 2 cores | 1,275 MB/s | 509 MB/s |
| `BenchmarkRoundTrip` | 54 µs | 58 µs |

The goroutine stays. The rival saves 4 to 8% with 39 nodes (its third run was starved of CPU, which makes batches larger and cheaper), and nothing with
three. It gives up coalescing, which matters most near saturation, and puts encryption and a system call on the goroutine of a group, which is the one
part that cannot use a second core. It deserves another look on a quiet machine.

## Knowing that a connection is dead

After a partition TCP backs off for many seconds, and its keep-alives end at a proxy. So the listener sends one byte every 500 ms, for all its
connections from one timer, and the dialler gives up after 1.5 s of silence. `TestASilentConnectionIsReplaced`, whose proxy goes silent without
closing, takes 1.56 s. The first byte also tells the dialler that it was accepted, which TLS 1.3 does not: without it, a removed node would count
its frames as sent, and dial again at once for ever.

Acknowledging only when there is traffic would spare idle connections. It was not built: it needs a deadline that both the writer and the reader
move, and the saving is two small writes a second for each connection.

## Back-off on the other connections

On Linux, TCP retransmits 0.2, 0.6, 1.4, 3.1, 6.5 and 13 s into a cut. [One run on real machines](many-machines.md#silence-after-a-cut-heals) gave these figures.

| connection | after a cut heals |
|---|---|
| Between nodes | Dialled again within 0.76 s, in six partitions of 5 s |
| The proxy's and the MCP gateway's, to an upstream | From the code: a new call never waits behind an old one, since each has a connection to itself, and none is reused after a second. A call that was under way waits for TCP |
| The Go client's | **It can wait about 2 s.** gRPC drops a connection whose data is unacknowledged for 5 s, so a longer cut ends in a new dial. After a shorter one the client uses any member that it hears. Cut off from all of them for 3.6 s, it had no answer for 1.9 to 2.2 s after the heal |
| The Postgres guard's | Not measured. It takes its settings from the caller's pool |
| The drill's stand-in, to its upstream | It waited 5.3 s after a cut of 8 s. Now new calls leave a connection that has been silent for a second |

The client is unchanged. A shorter `TCP_USER_TIMEOUT` would also drop slow links, and paused nodes whose buffers are full. `TCP_RTO_MAX_MS` caps the back-off
instead, but needs Linux 6.15 at both ends. We tried neither.

## Cutting a node off

Tests must partition the shipped program without touching the machine's firewall. A map with other addresses would not do, since the map is replicated
and the same for all. So a node can dial through an HTTP CONNECT proxy, and names both ends in the request. One proxy can then cut any pair, either way.
