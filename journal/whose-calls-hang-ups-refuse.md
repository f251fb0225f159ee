# Whose calls are refused after hang-ups

## The problem

[The admission](admission.md) frees a client's stuck pool by refusing the calls that follow an answer at once. It first did so for the whole edge, after eight quick hang-ups in 250 ms by any callers with a token.
A model that had not written it had one agent hang up 70 times a second at an idle edge, and counted what another root got. The hang-ups lasted 8 s.

| the other root's caller | refused before | after |
|---|--:|--:|
| opens a connection for each call, as `curl` does | 61 of 62 | 0 of 62 |
| keeps its connection, and does not pause | 4,008 of 4,471 | 0 of 2,007 |
| keeps it, and pauses for 100 ms | 1 of 60 | 0 of 66 |

The rule that a connection is refused for only a third of the time did not help the first caller. Its call always follows the handshake at once, and its connection never gets older. An overload shut it out in the same way.
The test that another address is not refused had gone with the earlier design, and no other had taken its place.

## The options

| way | against |
|---|---|
| refuse only the addresses that hang up | all callers behind a balancer have one address |
| refuse only the roots that hang up | a pool that serves many roots hardly meets the same root twice |
| refuse by the connection's owner | a new connection has none, and those are the ones that must be refused |
| **by address, and by the root that the call names unless four roots or a key have hung up** | a token is parsed early while some pool is stuck |

Only the last was built. The call's root is not verified, but a caller that lies about it only escapes a refusal. One first call in eight is also spared, which by our count costs a stuck pool a seventh more handshakes. That cost was not measured.
[The case](../test/cases/edges/hang-ups-refuse-other-roots.py) had all 40 calls refused before, and none after.

## What stays

[A later change](a-floods-own-line.md) mended the single burst and the floods that follow.

These two come from reading the code, and were not run:

- A hang-up counts for the first root of its connection. A layer-7 balancer shares connections, so one root's hang-ups can look like those of many.
- One burst is enough, so a process that dies with calls of four roots under way gets its address refused for half a second. The earlier design asked for hang-ups over 400 ms.

A root that floods is refused first at the leaders, but not in the edge's sockets. In these single runs of 10 s the edge had one core, and one root flooded it.

| | d8cc11fb | with the admission |
|---|--:|--:|
| proxied calls on 5,000 connections: those of the flood that were served | 38,180 | 72,035 |
| a quiet root's median, ms | 591 | 326 |
| calls of quiet roots that do not pause: served, and refused | 80, 0 | 157, 110 |
| a revoke through that edge: median and longest, ms | 21, 230 | 28, 50 |
| frames on 1,500 connections: a quiet root's median, ms | 146 | 181 |
| its calls: served, and refused | 320, 0 | 300, 1 |
| a revoke through that edge: median and longest, ms | 156, 319 | 200, 290 |

The proxied flood paused for 30 ms after each answer, so the admission refused none of it, and only its root's own bound did. A revoke in frames waits in the same line as a flood of frames, which is why operators should call the nodes.
Both edges served the quiet roots in about 1 ms again once the flood of frames had ended.
