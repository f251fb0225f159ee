# The proxy sends once, and believes only a whole answer

[A later entry](proxy-passes-exactly.md) changed what 4xx and 202 settle, and the key that the API gets.

## Problem

The proxy must decide, about an API that knows nothing of it, when a request can no longer land. If it decides too early, a revoke is
acknowledged and the effect follows. If it sends twice, one key is two effects.

## Sending once

We read `net/http` of Go 1.26.8. `Transport.roundTrip` loops, and `shouldRetryRequest` resends when a reused connection breaks before the first
byte of the answer, if `Request.isReplayable`: a `GET`, `HEAD`, `OPTIONS` or `TRACE`, or anything with an `Idempotency-Key`, whose body is absent or has
`GetBody`. `TestARequestIsNeverSentTwice` shows it sending a `POST`, an empty `POST`, a `DELETE` and a `GET` twice each.

| option | one request on loopback (`BenchmarkWaysToSend`, three runs) | |
|---|--:|---|
| `Transport` with no `GetBody` | 80 to 99 µs, measured with it | Still resends a request with no body. A fake empty body changes the framing (`transfer.go`). |
| `Transport` with no keep-alive | 329 to 362 µs | Never resends. A handshake and a port for every request. |
| **A pool of `http.ClientConn`** | 87 to 95 µs | Chosen. Its `RoundTrip` has no loop (`clientconn.go`), and dialling is a separate call, so "nothing was sent" is certain. |

A pool keeps one hazard: a request that crosses the server's closing of an idle connection looks like a lost answer. Heroku's notes on gunicorn
(heroku/python-getting-started, pull request 261) describe that race with a 5 s limit. We stop reusing a connection after 1 s.

## What an answer settles

- **4xx is `committed`, 429 too.** `failed` would free the key, which is kinder. But nothing obliges an API to have done nothing before it says 4xx,
  and a certificate that says "rejected" must be true. Counting a refusal as an effect errs the safe way.
- **408 and 499 settle nothing, like 5xx.** The plan was "below 500". NestJS timeout interceptors (`nestjs-aborter`, `@fuse-autotech/nest-timeout`) answer
  408 when a handler that has begun takes too long.
- **The body must end.** A status line may come while the handler still runs.
- **A voided attempt is answered with 503.** A 409 would race the resolver's settlement, and could record an effect that did not happen.
- **The resolver's attempt id travels in a `Rootfence-` header.** In the body, an agent could send it through the proxy and void others' attempts.

## Other choices

- The API gets the attempt id as its `Idempotency-Key`. The agent's key is unique only in its carrier, so an API that deduplicates would give one agent another's answer.
- Paths with dot segments are refused, not cleaned. Servers differ on `%2f`, `\`, `;` and double encoding, and cleaning would send a request that nobody made.
- A node gave its calls 2 s when it stopped. That made every rolling restart able to leave permits that only an operator could end, so a proxy's port now waits 65 s.

Three planted faults each failed a test: a lost answer counted as not done, a 5xx that settles, and the 2 s wait.

## Speed

The goals were 5 ms added at the median, and 10,000 requests/s on one node. Each is met alone (the guide has the figures), but **not both at once**:
at 10,000/s the median was first 8.9 to 14.3 ms. Every run shared its machine with other work, and some runs on a saturated one held only 5,000/s.

We guessed the disk, wrongly: on tmpfs it was 8.5 ms. A profile showed 1.3 busy cores and no hot spot. A request waits for two log entries, and a busy partition
spaced its entries 2 ms apart. With no spacing, one run gave 4.7 ms for 50% more CPU, and another 32 ms. The permit's check, which needs no entry, also shared
flights with operations that do, and waited for them. With a lane of its own, two pairs of runs gave 10.1 to 8.9 ms and 21.5 to 8.8 ms. That is within this
machine's noise. With that lane, and with entries paced by load (837dfeb), three runs gave 12.2 to 16.2 ms.
The timer between entries was then removed, and one run on an idle machine gave 6.3 ms, which is still 1.1 ms over the goal.
