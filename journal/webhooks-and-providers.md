# Events out, and events in

## Webhooks

**The problem.** An event must survive any failover, a dead receiver must delay nothing, and a cluster with no webhook must pay nothing.
Only the last option below was built. The others fell to the counterexample beside them, so none has figures.

| option | why not |
|---|---|
| the API node that served the revoke sends the event | a revoke outlives its call, and that node |
| follow the audit log with a cursor | the log has cuts, and no event for a final certificate. Adding one costs every cluster a write for each revoke |
| each entry of evidence names the webhooks in the leader's map | a leader with an old map makes a certificate final and queues nothing, though `webhook set` had returned |
| **the shard keeps its own list of webhooks, and `Apply` queues the event** | chosen. `SetWebhook` returns when every shard has the list |

With no webhook, finishing a revoke checks that one slice is empty. No entry or record grows.

**Two queues for each webhook.** With one, a receiver that always refuses some event either blocks all that follow it, or makes each
new event wait out its pause. So a failed event moves to a second queue, which has its own pause.

**Positions, never counts.** A report of what was sent can be applied twice, or come from a deposed leader. "Remove 32" would then lose
events, and "remove those below 160" cannot. The simulator's mutant `SENT_BY_COUNT` shows it.

**No event is dropped for its age.** The specification suggests giving up after days, and stopping at a 410. Either is a silent loss of
"this revoke is stuck". The price is disk: one record of each event for each dead webhook. The reserve has 1 KiB for each webhook and unfinished root.

**A receiver sets the pace.** Every queue sent 32 events at once, and its next page at once if one had been accepted. A receiver that limited its rate
got 7,080 requests for 154 events, and a slow one timed out on all. A node now has one window for each receiver. It starts at one request, and grows while
answers take at most a second longer than a lone one's. These are 2,400 events from three nodes, on a simulated clock:

| receiver | requests | time, against the best possible |
|---|--:|--:|
| one at a time, 200 ms each | 2,400 | 480 s, 480 s |
| 1,000 at a time, 6 s each | 2,400 | 114 s, 18 s |
| 20 a second, and then 429 | 2,774 | 120 s, 120 s |
| 20 a second, and then 503 | 5,928 | 119 s, 120 s |

Two first guesses were wrong. A lone request may itself wait behind other nodes', so the windows crept up to the timeout: 2,819 requests in the first row.
They now shrink beyond half the timeout, and the time of a lone request falls at once but rises slowly. And a window that grew straight after a 429 made 4,572 in the third.
A 503 pauses for only 100 ms, since it may be about one event, which must not hold up the others.

**A revoke is stuck by the leader's monotonic clock,** from when that leader first saw it pending. The cut's wall time made the event come at once, or never,
when the clock stepped. A failover now starts the ten seconds again.

**A secret's file has a fixed name.** A path in the settings, as for an upstream's credential, would let an operator's key have a
node read any file. For a poll's token, it would send that file to a URL of the operator's choice.

## Identity providers

**A repeat is dangerous, since a revoke by label is not idempotent.** Sent again an hour later, it ends the runs that the person has started since.
`Revoke` pins a request id to a set of roots, but pins are kept for good, and an event that matches nothing pins nothing. Most of an
organisation's events match nothing. So a shard keeps a digest of each event for two days, and an event over a day old reaches only the roots that are older than it.

**The digest is written last.** Written first, a failure between it and the cuts would make the provider's retry a "repeat", and the revoke would be lost.
A retry after a failure therefore also reaches newer roots.

**Two copies at once.** A slow copy could cut a root that was created after the other had succeeded. A time limit on the roots would have depended on the shards' clocks.
Instead a copy looks for the digest again between finding roots and cutting them. A bearer token of Global Token Revocation does not cover its body,
so it is first claimed for one subject, in the log.

**A repeated event gets 202.** It was refused at first, so that a replay was never taken for a success. But a provider that missed the first answer takes a 400
for a broken stream. The digest covers the subject, so an id that is used twice loses nothing. A repeated bearer token still gets 401.

**In doubt, more stops.** Narrowing every event to its session left a disabled person's other roots running, and Keycloak's session `ALL` matched none.
Only `session-revoked` narrows now.

**A refusal is recorded only if the provider signed the token and meant it as a signal,** or a poll brought it. Otherwise anyone could fill the audit log.
`status` shows it for an hour, since nothing else would clear it once a person has revoked by hand.

**An unknown key is no forgery until the keys have been fetched again.** A provider does not resend a refused event. With a plain
cool-down between fetches, anyone could send junk to keep the cool-down running while the provider changed its key. So such a request waits
for the next fetch, which is at most a second away, and gets 503 if that fails.

**Addresses match in any case.** Labels are compared exactly, so `Alice@example.com` would have escaped an event for `alice@example.com`, with a 204.

**No standing block.** A signed-out person logs in again, and a block that an event lifts could undo an operator's. The issuer of roots must check the login.
