# Roots act before their kept revokes if many of those were sent just after the store's return

Status: open.

**Found by** a tester of kept revokes. The cluster waited for the archive, with its nodes 200 ms apart and all up, and had kept the revokes of 500 roots. Two seconds after the store was back, callers went on to revoke 2,500 more, and were told that the cluster had kept those too. Of 25 such roots that then tried to pay, 16 or 17 did. None pays if all the revokes are kept before the store returns. [The archive's page](../../../docs/archive.md#rolled-back-disks) says that shards hold their roots back until the kept cuts are made, unless a shard is down or its leader has restarted. No revoke was acknowledged before its root paid.

**Cause.** Since [new revokes no longer prolong the wait](new-revokes-prolong-wait-for-down-shard.md), `sendKeptCut` moves `waitEnds` only for cuts up to `lastAwaited`. Nodes still keep new revokes during the hold, and the leader makes only 64 cuts of a shard at a time. So the hold ends 5 s after the last early cut, however many later ones are left at sound shards. That fix's entry says that it costs nothing, but this is its cost. Either the page should name this third case, or a cleared group should stop keeping revokes and let nodes make them directly.

It came back with 18cf77ca: with the build before that commit none of the 25 roots pays, while 22 do with 2bf4fa94, whose hold always ended after 5 s. Release 0.6.0 keeps no revoke, and promises none.

**Why that change stays.** Without it, one shard's outage becomes that of every shard for as long as anyone revokes. Here a root only acts before an acknowledgement, as any root may. This was the hold's third fix, so it needs a new design, in which each shard is held back only by its own cuts.

**Test.** [The case](../../../test/cases/disks/late-kept-revokes-outlast-the-hold.py).
