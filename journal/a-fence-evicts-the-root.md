# A fence evicts the root

## Problem

At 0c5f1f9 an adapter learnt of a fence only when it next asked for a permit. So a revoked agent kept all that it held.

- With little room in `TMPDIR`, one that read its answer at 1 MiB/s held its own revoke for 275 s.
- A revoked token that trickled uploads took 447 MiB of the node's disk reserve, and another root's revoke waited 88 s.
- 18 roots that left permits open each took half of what was left, and a new root got none.
- A cut root's 200 tasks drew 520 questions a second at their server.

Unless a figure is given, the options were weighed by reasoning, and only the chosen one was built.

## How an adapter learns

A stream of fences from each partition would be prompt. But it needs a cursor that survives a change of leader, and
a mass revoke would send every fence to every adapter. `CheckPermit` already went to the leader three times a second for each slow act,
with no entry and no quorum. So it now says when a fence is the cause, and it also takes a token.
An adapter pays only for carriers on which it has held something for over 300 ms.

Our first idea was one context for each root. That breaks P6: a rebound carrier keeps its birth root's token, and
must keep its streams. Watching only carriers fails the other way, since a rebound carrier's open permit under
the old root still holds that revoke. So there are two signals:

| | ends when | for |
|---|---|---|
| `Guard.Watch` | every root of the carrier is fenced | uploads, answers, streams and sessions |
| `Attempt.Fenced` | this permit's root is fenced | anything by which an open permit waits for the agent |

Neither decides an effect, so the Spin models are unchanged. A false eviction would break P6, and the mutant `live-carrier-evicted` checks that.

With no room for its 300 MB answer, an agent read at 1 MiB/s and was revoked. In ten runs on 18 cores the acknowledgement took 0.40 to 0.70 s.
Up to 0.3 s of that is the wait for the next check, and the rest is reading the answer to its end, which is the only proof that the API has finished.

## A revoked carrier is still owed its replays

Refusing a revoked token before its body would tell a retry "this did not happen" about an effect that did.
The replay needs the body's digest, and not the body. So the proxy digests while it reads, and stops storing at the fence.
It asks the sink whether the key has a past, with a digest that cannot match, and hangs up at once if it has none.

The spool left a fixed 1 GiB free, but a node's reserve grows with its roots. It now leaves both.

## The halving rule

"Nobody may hold more than is left free" leaves room among holders that compete, but not after holders that come in turn and keep what they took.
The last eighth of a bound is now for holders of at most 1/1024 of it, and half of that for holders of nothing.
A share that shrinks with the square of what is free needs no tiers, but by our arithmetic it runs out after about 800 roots, where the tiers last for thousands.

A fenced root's open permits cannot be dropped, since its revoke waits for them. They now count only against an outer bound, twice
what live roots share. So the first few such roots cost the others nothing, and later ones still leave each root some permits.

## Asking about many tasks

A limit of questions a second, shared by a root's permits, would let an agent with 200 tasks delay its revoke by 20 s after they had finished.
But a revoke waits for all of them, so one that still runs is all it needs to know. The resolver repeats one question for
a root each 100 ms at most, and each permit that settles lets four more be asked.
In `TestARootsManyTasksAreAskedAboutRarelyAndEndPromptly`, 200 tasks draw at most ten questions a second, and all settle within a second of their end.
