# A root acts after the wait for the archive, although its revoke came during the wait

Status: fixed in part.

**Found by** a tester of disks. The authority lost power while the archive's store was down. The revokes of a root and of a key got `UNAVAILABLE`, and both acted when the store came back. No answer was false. The nodes' logs did not say why they waited.

**Cause.** While the control group [may be on old disks](../../keys-on-old-disks.md), no key is believed, and nothing keeps a refused revoke. Keys and views come back at the same moment, so an agent's retry can beat the operator's.

**Fix.** The control group keeps revokes in its own log, which gives them one order and outlasts a restart.

- It judges each caller at once, by its keys less those whose revokes it has kept. On current disks that is right. Old disks are never cleared, so what they have kept is never made.
- It keeps only exact epochs that exist, so a late or repeated cut reaches nothing newer. A root without an epoch is resolved and pinned when the call comes, if one shard has both the root and the request id. Old disks then take the pin with them.
- Once it is cleared, it revokes the keys, sends the cuts, and tells the nodes that it still waits until they are made, or for 5 s. It goes on sending a cut to a shard that is down.
- If only a shard waits, it takes those same cuts at once.
- `rootfence revoke ROOT` sends its roots without a preview if the cluster waits.

A node also logs the wait after 2 s, and logs its end.

**Cost.** A new record in the control group, from cluster version 7. A kept revoke gets `OUTCOME_UNKNOWN` in place of `UNAVAILABLE`. A shard that is down when the wait ends prolongs it by 5 s, if it has a kept cut.

**Open.** A revoke by selector or by a limited key, one of the newest epochs of several shards, a suspension and a stop are still refused. A selection from old disks could be pinned at a sound shard, and a retry would then be acknowledged for too few roots. A shard that stays down past those 5 s can renew a view just before its cut arrives.

## The first attempt, which was never released

The node that took a revoke during the wait kept the request in memory, if its own disk knew the caller's key, and answered `OUTCOME_UNKNOWN`. A goroutine for each request tried it again every 100 ms with that key, until it was made or refused for good. Meanwhile the node sent a new request, `HoldViews`, to every shard that the revoke might reach. Their leaders renewed no view, and took no new root, resume or rebind, until the node released them or had been silent for 10 s. The same code went on trying any cut that a shard had not confirmed.

Its unit tests and this bug's case passed. It was known that a restart of the node dropped what it kept, and that suspensions and the stops of carriers were not kept.

## How it broke

A tester of the change found six more faults.

1. **It cut epochs that began after the call had ended** (`disks/kept-revoke-cuts-newer-epoch`). A node kept a revoke by label, and paused for over 10 s, so its hold lapsed. The operator revoked the label at another node, was acknowledged, reauthorized the root and created another. The node woke and cut both. It had kept a request and not a set of epochs, so the selector was first matched whenever an attempt got through.
2. **A leaked key cut roots after its own revoke had been kept** (`disks/key-outruns-its-kept-revoke`). The key sent ten revokes 2 s after the operator had revoked it, and 8 or 9 of those roots were cut. Kept requests ran in no order, and a hold stopped neither cuts nor changes at the control group.
3. **One root's revoke stopped its whole shard, with no limit of time** (`disks/kept-revoke-stalls-other-roots`). The request's id belonged to another shard, which was down. Each attempt failed there, while the node renewed its hold at the root's sound shard, even after another call had revoked the root and been acknowledged.
4. **A sink's node made a false promise** (`disks/sink-cannot-hold-views`). It answered a key's revoke by saying that it would make it before roots acted. The rules between peers did not let a sink send `HoldViews`, the sender ignored the refusal, and the key created a root.
5. **`rootfence revoke` was never kept** (`disks/revoke-command-is-not-kept`). The command first searches with dry runs and lists. Those are refused during the wait, so it never sent the revoke. The manual had meanwhile lost its advice to have a revoke retrying.
6. **Most revokes were not kept while only a shard waited** (`disks/revoke-is-dropped-while-shard-waits`). Keys were then not in doubt. A revoke with a request id or without an epoch failed at a read or a pin, before it came to the cut, which was the only other place that kept anything. A shard without a majority did the same.

The first two are wrong cuts, which cannot be taken back. They are worse than a revoke that is plainly refused, so the mechanism was removed whole.

The wrong guess was that a retry by the node is as harmless as a retry by the caller. A caller stops retrying once the incident is over, and knows the order of its own calls. The node knew neither.

## What it asked of the next design

- Fix what a revoke may reach when it is taken. It must never cut an epoch that began later, however long a node pauses.
- Make kept revokes in one order across all nodes, and judge each key at its place in that order. A key whose revoke is kept must cut nothing and create no key afterwards.
- Hold back only the roots that a revoke names, and release each once it is cut. No shard may wait for an unrelated one.
- Promise nothing until the group that must keep the promise has recorded it. The record must outlast a restart and an election, and must not lapse by a timer. It needs a form of the caller's key that can be judged later and cannot be used.
- Cover the command line, request ids, selectors, and a shard that waits alone, and say what becomes of suspensions and stops.

Two simpler ways were set aside. Cutting at once, as 0.5.0 did, lets a key cut that old disks have brought back. Having the shards ask every node before their first view would stop them whenever one node is down.

**Tests.** `TestKeptRevokesAreJudgedInOrderAndMadeOnlyOnceTheGroupIsCleared`, `TestAShardThatIsDownProlongsTheWaitOnlyBrieflyAndStillGetsItsCut`, `TestASuspectShardTakesEachStepOfARevokeThatIsMarkedAsInDoubt`, the case `disks/no-revoke-while-store-is-down`, and the cases of the six faults. The case `disks/revoke-by-label-is-not-kept` is expected to fail.
