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
"this revoke is stuck". The price is disk, which the reserve for revokes does not cover: one record of each event for each dead webhook.

**A secret's file has a fixed name.** A path in the settings, as for an upstream's credential, would let an operator's key have a
node read any file. For a poll's token, it would send that file to a URL of the operator's choice.

## Identity providers

**A repeat is dangerous, since a revoke by label is not idempotent.** Sent again an hour later, it ends the runs that the person has started since.
`Revoke` pins a request id to a set of roots, but pins are kept for good, and an event that matches nothing pins nothing. Most of an
organisation's events match nothing. So a shard keeps a digest of each event for two days, and events over a day old are refused.

**The digest is written last.** Written first, a failure between it and the cuts would make the provider's retry a "repeat", and the revoke would be lost.
Written last, two copies that reach two nodes at the same moment can both succeed, and a retry after a failure also reaches newer roots. Both revoke more, never less.

RFC 8935 would have a repeat answered like the first copy. It is refused here, so that a replayed token is never taken for a success.

**An unknown key is no forgery until the keys have been fetched again.** A provider does not resend a refused event. With a plain
cool-down between fetches, anyone could send junk to keep the cool-down running while the provider changed its key. So such a request waits
for the next fetch, which is at most a second away, and gets 503 if that fails.

**Addresses match in any case.** Labels are compared exactly, so `Alice@example.com` would have escaped an event for `alice@example.com`, with a 204.

**No standing block.** A signed-out person logs in again, and a block that an event lifts could undo an operator's. The issuer of roots must check the login.
