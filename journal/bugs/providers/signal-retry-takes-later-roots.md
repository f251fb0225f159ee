# A signal that was sent again after a 503 revoked later roots

Status: assumed for an event that nobody else heard of, and otherwise fixed. [A later entry](../../events-signed-anew.md) has the last fix and the proof.

**Found by** a tester of the authority. A person got a new root between an event's two deliveries, and the second revoked it.

**Cause.** Each delivery took the roots that were live by then.

**Not tried:** sparing the roots that began after the first delivery's time. That compares two machines' clocks, and a wrong one would leave a disabled person's agent running after a 202.

**Fix.** Since version 5, the first delivery that reaches a shard stores a bound there: just past the start of the shard's newest root. Every root that was live is below it, whatever any clock has done.
The node stores the bound at a silent shard as soon as that answers, and at the other shards also if the silent one keeps the event's digest.

**Cost.** A signal reads each shard's live roots twice, and makes one more entry in each.

**A restart** made the node forget what it owed a silent shard. That is now in `owed-signals.json` in its data directory, which is synced before the 503.

**Tests.** `TestARetryAfterASilentShardSparesLaterRoots`, `TestARestartKeepsWhatASilentShardIsOwed` and `TestASignalsFirstBoundStands`.

## The node is lost, or could not check the event

The same tester showed two more ways. The node that owed a bound was down when the shard came back. Or it lacked the provider's keys or its own lease, and stored nothing.
Reading the code showed two others: the provider hung up while its event waited for a turn, and a new root reached the returning shard before the bound did.

**Fix.** One rule replaces the cases: a delivery that fails owes its bound to every shard.

- What is not paid in a second goes to the other authority nodes, before the 503.
- A node pays a shard before it asks that shard for a root or an epoch.
- A delivery that cannot be checked has its bound under a digest of its exact token and body. A checked copy takes that bound over.
  The digest covers the signature, so a stranger cannot fix the bound of a real event. A token that comes before its time gets none.

**Cost.** A 503 comes up to 2 s later. Each signal makes one more read at each shard. `CreateRoot` and `Reauthorize` wait for what their shard is owed, and are `UNAVAILABLE` while it is silent.
While a node lacks its lease or the keys, anyone who reaches the path can make it store 2,048 bounds, and one more each second. Probes have a new field, which an older program passes over.

**Tests.** `TestARetryAfterMissingKeysSparesLaterRoots`, `TestADebtPassesOnlyBetweenAuthorityNodes` and internal/server/providers/debts_test.go.
test/cases/authority/signal-retry-after-node-is-lost.py runs by hand, since it needs six authority nodes and goes by time.

In one run each, 24 callers created roots while a shard was paused, 12 events failed and their node was killed. The retries revoked 748 of 2,549 later roots before the fix, and 0 of 2,482 after it.
With the keys out of reach too, it was 2,576 of 2,758, and 0 of 2,731. No earlier root was spared.

**What is left** errs towards revoking.

- A node that is cut off from all others, or dies before it answers, tells nobody. To the rest, the retry is a first delivery, which must revoke.
- A node that missed the news can create a root before another has paid. To refuse roots until every node has answered would let one dead node stop them all. [A later fix](uninformed-node-loses-later-roots.md) spares most such roots.
- An unchecked event that is signed anew has another digest. Its `jti` cannot stand in, since a stranger who guessed it could then have roots spared. The later entry mends that.

**The event's own time cannot be the bound.** An event may first arrive hours after its `iat`, and must then revoke the roots that the person got meanwhile. With nothing stored, a retry looks just like such an event.
The provider's clock may also be a minute out, and both scripts create their roots within seconds.
