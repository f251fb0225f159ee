# JSON calls without net/http's server

**The problem.** The Python and TypeScript clients send one Connect JSON call in each request. In a prototype that cost about 110 µs through net/http, 39 through fasthttp and 29 on an event loop. The floor for the system calls and TLS is about 6.

**The design.** The first usual request takes its connection from net/http, and the first unusual one gives the connection back with its bytes. So the fast path refuses nothing, and a proxy's requests never meet it.
The goroutine that has the answer writes it. Heads are read by `http.ReadRequest`, which took 6 and 13% of an edge's CPU in two profiles. fasthttp was not built in: it could save only a part of that, and two parsers could disagree on where a request ends.

All figures are from 8 cores of a shared machine, except the first row, which was not pinned.

| change, by itself | without | with |
|---|--:|--:|
| `plainjson` in place of protojson: a commit of 1 KiB and its receipt, one run | 17.0 µs | 3.3 µs |
| the whole fast path: one edge's cores, at 20,000 effects a second from 2,500 callers | 0.75, 0.69 | 0.58, 0.33 |
| the same runs: live p99, in ms | 197, 125 | 42, 73 |
| the same runs: all servers' CPU for an effect, in µs | 200, 191 | 212, 146 |

The generator was late in three of those four runs, so they show the direction and not the size. In the worse run the scheduler took a quarter of the edge's CPU, and the uplink's small writes an eighth. Those are the next things to try.

The test that compares both paths found two differences. net/http skips a line break after a body, and closes without an answer if fewer than four bytes follow a request.

## Why the prototype's JSON callers kept up in only one run of three

We ran the prototype again at a quarter of its size, once for each row.

| callers | generator's loops | connections | offered | served | live p50, ms | cores: gateways; generator |
|---|--:|--:|--:|--:|--:|--:|
| JSON | 1 | 2,500 | 37,500 | 37,332 | 39 | 1.09; 1.01 |
| JSON | 2 | 2,500 | 37,500 | 37,278 | 28 | 1.06; 1.16 |
| frames | 1 | 2,500 | 37,500 | 37,316 | 59 | 0.98; 0.91 |
| frames | 1 | 2,500 | 50,000 | 49,512 | 105 | 1.07; 0.98 |
| JSON | 1 | 2,500 | 50,000 | 10,805 | unbounded | 0.29; 1.10 |
| JSON | 2 | 2,500 | 50,000 | 12,404 | unbounded | 0.40; 1.06 |
| JSON | 1 | 10,000 | 50,000 | 5,196 | unbounded | 0.19; 1.34 |
| JSON, with its queue printed | 1 | 2,500 | 50,000 | 33,642 | 754 | 1.16; 1.20 |

In the collapses the gateways were nearly idle, so the fault was in the generator. Frames that fall behind share their reads and writes, and so catch up. HTTP/1.1 has one call on each connection, and cannot.
In the last run no connection was idle from the first second, the generator's own queue grew to 130,000 calls, and its search for timeouts then took up to 36 ms of every 100.

The earlier guess was that there were too few connections. That is not the whole cause, since four times as many made it worse. We did not profile the generator in a full collapse, so its exact bottleneck is unproved.
