# The proxy without guesses

## Problem

Trials of 0c5f1f9 with real clients found a dozen faults in the proxy. Most were guesses: the word "idempotent" in a 409 ran a key twice,
a 303 was certified as no effect, and a list of a secret's spellings missed `\u003d`.
Unless a figure is given, the options were weighed by reasoning, and only the chosen one was built.

## Twins wait, so a 409 is a refusal

Siblings and later epochs send the API the same idempotency key, and the API answers 409 while the first still runs.
We had read the body, and then asked the sink for open permits, which raced with the first one's settlement.
Twins share a partition, so `Apply` now refuses an exclusive admission while its twin has no answer. Only a status or a header frees a key.

- It is a flag, and not the rule for all. At a service that sends no derived key, two carriers with one key are two effects, and one must not block the other.
- A twin may follow a 202, which is an answer.
- It only refuses more, so the Spin models are unchanged. The mutant is `twins-fly-together`.
- Old nodes refuse the flag, so it counts from version 3. Until the last node is upgraded, a twin's bare 409 is final.

## What a key stands for

The upstream's key lacked the service, so two services of one API shared it. Adding the service changes every key, and a sibling's repeat of a request from before the
upgrade is new to the API. Keeping the old key for old services would keep the fault for good. Keeping it for old roots needs the version at which
a root's id first acted, which nothing records. We took the one break, with an upgrade step.

`Content-Range` was not in the digest, so a second chunk with the same bytes got the first one's 200. Digesting every header would refuse ordinary retries, whose
trace ids differ. The digest now has ranges, conditions and all that the owner allows. A request with none of those keeps its old digest.

We assumed that an allowed header stays the same between retries. The independent check numbers its tries in one, and its retries got `KEY_REUSED`.
Leaving allowed headers out would skip a request for another account in silence, and a header's name does not tell the two kinds apart.
So the loud failure stays the default, and the owner lists the other kind in `varyingHeaders`.

On `KEY_REUSED` the proxy asks again with the digest that an older program would have made. Alone, that brings the fault back: a request with
`Stripe-Account` would match an earlier one without it. So a kept answer now shows its version, by a leading zero in its status that the older program reads past.

A 301 or 302 counts as `committed` like a 303, since many frameworks answer a form that way. That counts a redirect to a login page as an effect.
`unknown` would make every carrier that met a redirect indeterminate, and `refused` can be a lie.

## Secrets

Escaping changes punctuation and leaves letters and digits alone. Searching for each run of those would mask the words of `only-the-proxy-knows` in data.
So a pattern has the runs in order, with any short escape between them, and only a run of 16 or more is also searched for alone.
A JWT's header is such a run and is the same in every JWT, so it is left out. `BenchmarkMask` reads 1.2 GB/s for a Stripe key.

One guess remains: which fields of a `Cookie` or a structured `Authorization` are secret. Names and the look of a value decide.
The whole value is always masked.

An API may answer a `Range` with 200 and only those bytes, or with 200 and the whole. Fetching the whole for every range would end ranges over 1 GiB.
Withholding every such answer would break each server that ignores `Range`. It is withheld only if its length leaves doubt,
and it begins or ends with a byte that a secret could have. JSON and HTML never do.

## net/http's client

We expected it to be less code, and it is more. `http.ClientConn` never resends, and brings forward proxies. But it does three things that a fence cannot allow:

- It closes the connection 50 ms after an early answer, which loses the upload just as our own client did. It also closes after `HEAD`, before the handler has ended.
- A failed write races with the answer that explains it.
- An answer that nobody asked for can go to the next request.

So it is given a connection that it cannot close, and the pool stays. Holding back the answer until the upload had ended was the other way, but that
deadlocks with a server that answers as it reads. A 2xx whose server hangs up on the upload is `unknown`, and not open: an agent could otherwise hold its revoke with a large body.

`BenchmarkProxy` through three nodes, alternating, on 18 cores of a busy machine. The first row is this code with the `outbound` client of 0c5f1f9.

| | CPU µs at 10,000/s | p50 ms | CPU µs with 1,024 callers | requests/s |
|---|--:|--:|--:|--:|
| our own client | 466, 453, 430 | 4.0, 3.8, 3.5 | 241, 222, 206 | 35,900, 43,400, 45,900 |
| `ClientConn` | 491, 460, 463 | 4.1, 3.6, 3.7 | 255, 231, 217 | 38,600, 43,000, 44,500 |

It costs about a twentieth more CPU. **The goal of less code is missed:** `httpguard` went from 1,850 lines to 2,130, and `outbound` from 690 to 880.
The rules removed one file, and eviction, compressed bodies and the fields of a secret each added one.

## The pipeline stays

Later, [`Do` was put on the same road](one-road.md).

`guard.Pipeline` repeats the order of `Guard.Do`'s steps. Without it, each effect is a goroutine
and two requests to its leader. `BenchmarkCommit` with batches of 256, three runs each, in the same turn:

| | CPU µs for an effect | requests to a leader |
|---|--:|--:|
| pipeline, `BatchUpstream` | 6.7, 6.2, 6.5 | 0.017 |
| pipeline, blocking upstream | 13.5, 13.2, 14.8 | 0.12 |
| `Do` | 32.6, 30.7, 34.6 | 2 |

With cores to spare and scripted leaders, `Do` finished a tenth sooner. But it takes up to five times the CPU, and sends a real leader a hundred times the requests.

## A copied lock file

A copy on another file system can have the same inode. The lock's name now has the device and the file's change time too.
The boot id would also tell a cloned machine apart, but then no permit could be ended after a reboot, which is the usual case.
A wrong "no" only leaves a permit to a resolver or a person.
