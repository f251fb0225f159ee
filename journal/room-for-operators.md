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

## The first figures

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
35, 6 and 5 failed attempts. In each run with failures, the first was the client giving up on a node that had been silent for 200 ms.

## Why a revoked agent hurt a live one

Those runs began to time revokes 4 s into the attack, and printed only the first failure. With `-warm-up 0s` and every failure printed, all failures fell in
the first 4 s. An owner was slowed only after it had lost a connection, so a revoked token could first put 1 GiB into a nearly empty heap at the speed of loopback.
Nodes fell silent for up to a second, leaders changed, and sinks answered `STALE_VIEW`. That answer comes at once, so an agent with no pause can collect hundreds,
which is the likely source of the 983; the most that I saw again was 12 failures. A later trace of such a start showed goroutines in the collector's mark assist
for 150 to 625 ms. So an owner is now slowed as soon as it holds more than a set amount.

| 200 connections with a revoked token, slowed from | worst revoke by `operatorUrl` in each run, ms | agent's failed attempts |
|---|---|---|
| its first closed connection (868d83d) | over 1,000 in the four runs that I read to the end | 12, 4, 7, 4 |
| 64 MiB (95d2d9c to b378c52) | over 1,000, 606, 524, 347, 329, 851, 809 | 0, 0, 0, 0, 0, 1, 1 |
| 16 MiB (075e0e3) | 47, 301 | 0, 0 |
| 8 MiB | 33, 41 | 0, 0 |

I chose 16 MiB, so that one request of the largest size never slows its sender. A key gets 16 times that. The machine's load was 55 to 260, and a drill with
hostile clients of its own ran beside the two runs at 16 MiB.

## New connections

New connections now start at a bounded rate, by address in turn, and newest first within one (95d2d9c). I did not build two alternatives. Pacing `accept` leaves the
queue to the kernel, where a newcomer waits behind the whole flood. A limit on handshakes at once lets stalled ones hold every slot.

I expected that to cure the last two rows. It did little for the first of them, and in the second one node reached **10,742 MiB**, twice the stated bound.
The profile and the goroutines' stacks showed two faults, which b378c52 fixes:

- A round of evictions took its victims out of the pool at once, and then closed their sockets one by one. On a busy machine the later ones were meanwhile read
  at full speed, neither counted nor slowed. Now a victim's reads fail from the moment that it is chosen.
- 5,300 goroutines queued for the lock under which room is made, 1,740 of them for a new connection's first bytes. Now only heavy connections queue there.

| hostile clients at each node | build | by `operatorUrl`: median, worst ms | by `url` | agent's failed attempts | peak MiB | a node's CPU, s |
|---|---|--:|--:|--:|--:|--:|
| 5,500 connections of 64 unfinished messages | rate only | 63, and 1 of 50 failed | 446, and 30 failed | 7 | 3,257 | 118 |
| | with both fixes | 48, 326 | 30, 645 | 0 | 513 | 21 |
| 5,500 idle over TLS, with a revoked token | no rate | 78, 868 | 253, 839 | 0 | 351 | 21 |
| | rate only | 73, 367 | 272, 749 | 0 | 388 | 27 |
| | with both fixes | 20, 621 | 16, 153 | 0 | 410 | 23 |

Each row is one run from the attack's first moment, at a load of 150 to 275, and the last at 75. So the rows over TLS prove little.

## The drill delayed itself

The drill's operator does use `operatorUrl`: each node's metrics showed one known connection there. But its hostile clients made 6,000 dials inside the process that
measures. They now run in processes of their own. Three runs of `small/held-connections` at the same time had these acknowledgement p99s:

| hostile clients in the drill's process | in their own (c4545ce) | and with the rate, the earlier slowing and the grown table (0a21c8a) |
|--:|--:|--:|
| 285 ms | 73 ms | 66 ms, and 22 ms when run by itself |

An earlier guess was that Linux's doubling of the table of open files caused those stalls, and growing it in advance did not cure them. But each doubling did take
25 to 36 ms when timed alone, during which a process can accept no operator. So a node now grows its table when it starts.

## What is still missed

- On the shared machine, the worst revoke is still over 100 ms when thousands of hostile connections come back each second. The hostile clients there use
  two or three times a node's CPU, on the same cores. Their sockets also took 2.8 GiB of the kernel's memory in the first second with 200 connections to each node.
- The stated bound is for the node's process. The kernel's socket buffers are bounded only by `net.ipv4.tcp_mem`.
- Frames that the node discards hold no bytes, and so are not slowed. No hostile client sends only those.
- `small/unfinished-messages` had an acknowledgement p99 of 154 ms at 075e0e3 with the two attacks above beside it, and of 19 ms in one run without them.
- The full-size `held-connections` and `unfinished-messages` have not been run, and no figure here is from a quiet machine.

## At the full load

Both workloads were then run once at 4b9d26f, under 150,000 effects a second, on a machine that ran nothing else. No effect failed in either. With idle connections the acknowledgement's p99
was 27 ms. **With unfinished messages it was 614 ms, and the live p99 949**, so that goal is missed. That run was not profiled.
