# Operators get a port of their own, and a full port closes its heaviest caller

## The problem

Version 1 had one client port, whose listener made newcomers wait once it was full. With no token, 5,020 idle HTTP/2 connections to each
authority node stopped every revoke, and `status` exited 0. On one connection, 64 streams that each sent 31 MiB of a message held 2 GiB for good.
Reading the code showed more of the kind. The proxy's and the gateway's ports and the peer port's handshakes also made newcomers wait. Each port
could take a quarter of the open files. gRPC took 16 MiB of headers. A stream kept 65,536 unread refusals. 8 KiB of gzip became 8 MiB before any check.

## The design

- The operator port has its own connections, bytes, open files and queue for decoding. Its address is in `cluster.json` and not in the cluster map,
  so no entry changed. The cost is that a client given only URLs does not learn it.
- Every port admits a newcomer at once, and closes a connection of whoever has the most (`internal/base/connlimit`). A connection belongs to the first valid key or
  token that it shows. That check runs only while it is anonymous, so an established stream pays a few counters for each frame and batch, and nothing for each effect.
- grpc-go reopens a connection's window as soon as data arrives, and a stream's to the size of the message, so flow control bounds nothing.
  `rpcserver` follows the HTTP/2 frame headers both ways, and counts open streams, untaken bytes and unwritten replies itself.
- For bytes, the connection to go has the greatest product of bytes and the time that it has held any. By bytes alone, a newcomer's 1 MiB would lose to
  5,000 stalled messages of 50 KiB. That choice was reasoned and tested, and the other rules were not built.

## Closing connections was not enough

I expected a bound on bytes to be the whole answer (43239d7). It held memory for unfinished messages, but the closed callers came back and filled
new connections at the speed of loopback, which took the processors. With unread replies the garbage also broke the memory bound. So an owner that has lost a
connection for its bytes is now slowed to 64 MiB a second (a5009ef).

| hostile clients at each node | only closing: median revoke, peak memory | closing and slowing |
|---|--:|--:|
| 200 connections of 64 unfinished messages of 31 MiB, with a revoked token | 424 ms, 3,572 MiB | 9 ms, 1,369 MiB |
| 50 connections of 8 streams that take no reply | 522 ms, and 22 of 50 took over 1 s; 6,962 MiB | 9 ms, 685 MiB |

## Figures

`experiments/heldports` starts three nodes that also host the agent's service, with 20,000 open files and so 5,000 places. Hostile clients run in another process, and redial
after 1 s. From 4 s on, it times 50 revokes on each port, each with a new connection, up to the acknowledgement. One agent commits throughout, with no
retries. Each row is one run at 08316c8, on 32 cores that other work kept at a load of 60 to 160, so the worst times are noisy.

| hostile clients at each node | by `operatorUrl`: median, worst ms | by `url` | agent's failed attempts | peak MiB |
|---|--:|--:|--:|--:|
| 5,500 idle connections | 8, 23 | 8, 22 | 0 of 6,631 | 222 |
| 1 connection of 64 unfinished messages of 31 MiB | 22, 130 | 15, 78 | 0 of 5,092 | 360 |
| 200 such connections | 17, 58 | 15, 43 | 0 of 5,036 | 388 |
| the same, with a revoked token | 11, 30 | 9, 21 | 983 of 5,692 | 1,352 |
| 400 unfinished Connect bodies of 7 MiB | 9, 16 | 9, 18 | 1 of 6,943 | 631 |
| 50 connections of 8 streams that take no reply | 12, 60 | 13, 127 | 1 of 5,371 | 781 |
| 5,500 idle connections over TLS, with a revoked token | 62, 445 | 96, 522 | 1 of 1,514 | 383 |
| 5,500 connections of 64 unfinished messages | 126, 716 | 493, and 28 of 50 took over 1 s | 6 of 1,866 | 1,742 |

Two earlier runs of the second row had a worst revoke of 29 and 28 ms, and one with no hostile client 26 ms. Three earlier runs of the fourth row had
35, 6 and 5 failed attempts. In each run with failures, the first was the client giving up on a node that had been silent for 200 ms. I did not find why there were 983.

## What is still missed

- In the last two rows, thousands of closed connections come back each second. Memory holds, and every revoke by `operatorUrl` succeeds, but not within 100 ms.
  Nothing limits the rate of new connections, and the operator port has no processors of its own. Ranking connections in rounds and slowing them sooner
  took the last row from 5 failed revokes to none.
- The drill's `small/held-connections` fails no effect, but missed its acknowledgement p99 of 100 ms in all three runs: 592, 942 and 718 ms, at loads of 130 to 360.
  Beside the last two, the same workload with no hostile clients had 63 and 51 ms. `small/unfinished-messages` had 121, 164 and 67 ms. I guessed that Linux's growing of the
  table of open files stalled the processes, and grew it in advance for the third run. That did not cure it, so it was dropped. The drill's hostile clients
  share its process, and its generator reports sending late, so some of the delay may be the drill's own.
