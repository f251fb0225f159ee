# What the adapters still got wrong

After the proxy, the gateway and the guards were rewritten, their guides still had caveats that described a wrong
result, a loss or a leak. Each was read as a fault. Only the chosen way was built, unless a number says otherwise.

## Large MCP answers

Each answer was held whole, up to 32 MiB, with no shared bound. The gateway must change an answer's id and `_meta`, and
the id may come last, so it cannot copy bytes as they arrive. A JSON decoder holds each string whole.

A message over 128 KiB is now split as it is read. Long values of the result's members go to the proxy's spool, and
the rest keeps a placeholder for each. The gateway treats that outline as any message, and the writer puts the values
back. Five unread answers of 36 MB held 18 MiB of heap, and so do the ten of 6 MB in `TestCallers`.

A stdio answer is read before its root is known. The first version then moved its memory and its disk to the root's
share, and lost three of those five answers, since the root's memory was used up. Now only the disk moves.

## Whose task it is

A gateway refused only tasks that it knew to be another root's. Signing the id needs a secret that all gateways share,
and changes a value that should pass exactly. The sink already has the fact, in the task's open permit and its kept
answer. So a gateway now refuses a task unless it has seen the call, the permit or a replay.

## The proxy

| fault | now | why not otherwise |
|---|---|---|
| A 409 was sorted by the words "in progress" | The proxy asks the sink whether a request with the same upstream key has an open permit | Running every 409 again repeats a handler that acted first. If that request settles between the 409 and the question, a 409 with no other sign still becomes the answer |
| With no room in the spool, an answer was lost | It goes at the agent's speed, and an agent that is too slow is dropped in time to read the rest | Waiting for the agent without a limit would let it hold a revoke |
| Following a 303 with the same key got 422 | The proxy remembers where it sent the client, and derives a key for that `GET` | Accepting any `GET` with a used key would hide real reuse |
| A secret under 12 bytes was not searched for | An answer that holds it is withheld | Masking would overwrite data that only looks the same |

URLs in a body are not rewritten: a body must pass exactly, and the client decides where its token goes.

## Guards

Python and TypeScript called every attempt voidable, so a proxy's resolver on the same service could void one that it
cannot stop. A default of false would have disabled every documented resolver. It is now true only at a guard that runs one.

A result over 66 KiB came back empty. The guards now store a fixed text in its place, and turn that into an error.

A River job's next run has another key, so freeing the first one let a twin act again. Looking ahead at the next key
would cost every job a call. The sink refuses that one settlement instead, and an amendment records the same fact.

## What was left: the size of a certificate with a long id

For 300 carriers that each acted at 12 services:

| bytes of the root's id | certificate | of which `carriers` | `leaves` |
|--:|--:|--:|--:|
| 9 | 82,647 | 65,004 | 15,009 |
| 36 | 104,455 | 86,244 | 15,505 |
| 64 | 127,231 | 108,270 | 16,182 |

The id is in each carrier's `id` and `parent`, and the envelope's base64 adds a third. At 64 bytes the fields that the
first release fixed pass 100 kB by themselves. At 36, leaving out `scope` would save 4,000 bytes, which is not enough,
and leaving out an empty `why` or `reboundTo` would break readers. Neither was built.
