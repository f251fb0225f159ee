# The MCP gateway closes on proof, and evicts a fenced root

This amends [mcp-relay.md](mcp-relay.md).

## Problem

Trials of 0c5f1f9 found that the gateway acknowledged a revoke while a task that was marked `failed` still ran, and
while a killed gateway's stdio server still had calls to read. After a restart it began a new session at the server in
silence, so that a call meant for a sandbox ran in production. A revoked agent could hold its revoke, and kept its
streams and sessions.

One script ran both programs against `rootfence dev` and a mock server with sessions, on a shared machine. The first
row is of three runs, and the others of one:

| | 0c5f1f9 | now |
|---|--:|--:|
| revoke, with an ignored elicitation | still pending at 4 s; 225 s in the trial | 0.12 to 0.22 s |
| a revoked root's 500 sessions at the server | all open after 12 s | ended in 2.5 s |
| `tasks/get` for a cut root's 200 tasks | 442 a second | 5 a second |
| revoke, once those tasks have ended | 0.72 s | 0.32 s |
| peak memory, after 883 abandoned calls of 1 MB | 7 GiB in the trial | 205 MiB; 16 calls were taken |

The pacing of polls and the bound on bytes are the guard's and the gate's, and serve the HTTP proxy too.

## What closes a permit

- **Only `completed` ends a task.** In 2025-11-25 a tool's error also makes a task `failed`, and we considered taking a
  `failed` task with a result as ended. A server that expires a task can write such a result too. The price is that a
  failed or cancelled task holds a revoke until a declared time or a person ends it.
- **A stdio server's error is no longer its last word.** No trial showed this one. But a stdio server is often a relay,
  whose timeout is an error like any other. The two transports now have one rule.
- **`isError` still closes.** A tool may return it after giving up on a call of its own. Holding every tool's error
  would stop nearly every revoke, so the guide states what a result must mean.
- **Asking about a task is no effect.** `tasks/result` blocks, so its own permit timed out and stayed open. It now has a
  check of authority before and after, and the task's permit covers the work.

## A stdio server's backlog

| option | |
|---|---|
| Kill the server with its parent | Not built. It kills a launcher such as `npx`, and leaves the server |
| Let the server inherit the gateway's lock | Not built. A server that ignores the end of its input would keep any new gateway from starting |
| **A second lock, which the server inherits** | Chosen. The new gateway serves at once, and reports the old one dead when that lock is free |

A timeout had the same fault with no kill: the call lay in the pipe while the declared time ran. The gateway now sends a
ping behind it, and holds the permit until either is answered.

## Sessions

A session's id names the gateway's run, or the stdio server's, if the server can keep state. Any other run answers 404.
We wanted to keep "any gateway takes any session" by refusing only ids older than the process. That fails when an
agent moves to a gateway that was up all along.

The first fix passed its tests and left the fault in place. The official Go client prefers the protocol without
sessions, which the gateway offered in front of any server, and which cannot report a lost session. In front of a URL
that needs sessions the gateway now offers only those. A client that sends sessionless requests anyway, or any such
client of a stdio server, is still not told of a restart.

Checking each idle session for a fence every 300 ms would cost 13,000 calls a second for a full table. They share 200.

## Whose a finished task is

Its permit is closed, and a restarted gateway has no memory.

| option | |
|---|---|
| Search the root's ledger | Not built. It needs the authority, and a scan for each unknown id |
| A second row, keyed by the task's id | Not built. The certificate would count something that never happened |
| **Put the call's key and digest in the id that the agent gets** | Chosen. A replay then proves the owner, and gives the route to the task |

A replay is the carrier's own. So once a task has ended and its gateway has restarted, another carrier of the root
cannot read it.

We also required `createdAt` before trusting another run's task of the same id. The independent check's server sends
none, and it reported 181 violations, all of its check that revokes and calls finish. Two missing dates count as equal again.

## What an agent could get a server to drop

A message that a stdio server drops gets no answer, so its permit stays open. Deep nesting was one way. The gateway
also refuses or mends unknown members of a request, numbers that parsers give up on, `related-task` in `_meta`,
malformed responses to questions, and a `ttl` so short that the task is forgotten. This is a list, and not a proof.
Sending each call's params in a ping first would be one, at twice the traffic. It was not built.

## Size

We expected less code, and got more: 4,010 lines became about 4,700. The guesses that went were a few lines each. Task
handles, the end of sessions and the server's lock are new mechanisms.
