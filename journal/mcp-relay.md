# The MCP gateway relays JSON-RPC itself

This replaces the design in [mcp-gateway.md](mcp-gateway.md), whose code is at 378a15c.
[mcp-proof-and-eviction.md](mcp-proof-and-eviction.md) amends its choices about sessions, tasks and errors.

## Problem

The first gateway was a middleware on the Go SDK's server, and one shared session of the SDK's client. Trials of the
release found that:

- a tool could act, its server answer 400, 403, 409 or 429, and the gateway report "did not do the effect" and run the
  key again. We had assumed that a 4xx comes before dispatch. The Go SDK sends a handler's -32022 as a 400;
- a banner on stdio kept it from starting, and one line over 16 MiB ended the session and every agent's call;
- progress was dropped, and 16 checks of MCP's conformance suite failed;
- `tools/list` with no token reached the server, and 300 such calls held 556 MiB.

The second and third came from the SDK's session: it ends at a line that it cannot parse, and has one set of
capabilities and handlers for all agents.

## Options

| option | result |
|---|---|
| Keep the SDK, and tap more of its connection | Not built. Results, errors and statuses already went around it, and requests, lists and notifications would have too |
| One process for each carrier, for stdio | Not built. It would pass the 16 checks below, at the cost of a process for each carrier |
| **Relay messages whose values stay as text** | Chosen. Both handshakes are now ours to keep up, so the conformance suite runs in `make integration` |

The two gateways cost the same within the noise. Three alternating runs of each one's `BenchmarkGateway`, on 32 cores
with a load average of 140 to 200; the old benchmark's client speaks the older protocol, and decodes less:

| | one caller, median | 64 callers, calls/s |
|---|--:|--:|
| 378a15c | 5.5 to 6.5 ms | 1,790 to 1,980 |
| the relay | 5.3 to 6.1 ms | 1,650 to 2,490 |

Of the checks that pass directly (suite 0.2.0-alpha.12), it passes 153 of 153 for 2026-07-28, and for 2025-11-25 81 of
82 over HTTP and 65 on stdio. The first run passed 147 of the 153 on stdio. We had left the check of `Mcp-Param-*`
headers to the server, and a stdio server never sees them.

## Choices

- **The gateway answers `tools/list` from its own copy.** The release promised it with no token. With a token it would
  be a ledger row for each client that connects. Callers share the copy's bytes: 300 that each sent 500 kB and stopped
  reading a page of 1 MiB held 4 MiB of heap.
- **A session's id holds its version and capabilities.** `initialize` has no token, so it must cost no memory, and any
  gateway can take the next request. The session with the server begins inside the first permit.
- **Each client of each carrier has its own session with an HTTP server.** Then every message on it is that agent's. On
  stdio a log message or a question names no call. Giving it to the only call under way would be a guess, since an
  earlier agent's work may still be running, so nobody gets it.
- **Request ids are random.** Now that log lines are skipped, an agent that can make a server print a line could
  otherwise answer another's call.
- **A notification outside a call is sent after a permit was taken and given back.** There is no cheaper check that a
  carrier is live, and without one a revoked agent would go on reading its session's logs.
- **Every unlisted error code over HTTP counts as -32603.** The gateway cannot tell a tool's own code from a relay's
  timeout. One declaration covers them all.
- **Only 404 is a lost session.** Some SDKs have answered 400 or 401, but a tool can cause those too. Such a call is
  `refused`, and a ping decides whether the next one needs a new session.
- **A `cancelled` task stays open**, since MCP lets its work go on. A task that another run of a stdio server reports
  must have the same `createdAt`, since ids may start again.
- **A task with a short lifetime is watched from its start.** A test showed that a resolver first asks after 10 s
  unless a revoke waits, and by then the server may have forgotten how the task ended.
- **An answer over 32 MiB is read as an outline**, without its long strings and deep values. Its id and `isError` still
  settle the permit.
- **A write to stdio stops in mid-line when its call ends.** At first a goroutine finished the line, so that the next
  message stayed whole. But a declared time runs from when the holder has stopped sending, and that line could have
  arrived later.
