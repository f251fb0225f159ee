# After a restart of a whole group, only cuts go on until the store answers

## The problem

A node waited 2 s for the archive's newest batch, and then served without it, so that a revoke would not depend on the store.
With every disk rolled back and the store out of reach, a revoked token committed. The manual admitted it, which mended nothing.

## Options

| option | why not |
|---|---|
| No node starts without the store | An outage of the store would stop rolling restarts, and cuts |
| Refuse effects only | A rolled-back partition has forgotten its permits, and a rolled-back shard its spawns. Both would acknowledge falsely |
| Store "this group was checked" on disk | It is rolled back with the disk |
| **A flag in memory, which spreads with each frame** | Chosen. It lives exactly as long as one member stays up, and needs no entry and no version |

The bit on the wire says "suspect", and not "cleared". So a member of the last release, which never sets it, clears its upgraded peers, and an upgrade does not wait for the store.

## What goes on meanwhile

A shard cuts, blocks, renews and answers reads. A partition applies fences. Each has a list of what it serves, so a new kind of request waits unless someone adds it.

**A suspect shard does not deliver its fences,** although I first meant it to. A feed's items are known by their places. An old disk's new fence takes a place
that the real history gives to another root. When the operator then puts the newest disks back, the partition passes over that root's fence, and its view is current without it.
`SUSPECT_DELIVERS` in [the model](../model/rollback.pml) and in the simulator shows that. Little is lost by waiting: the shard renews no view, so all its roots stop within a lease of its restart.

**A suspect partition does not even say how much of the feed it has applied.** The shard would drop those items, and the newest disks could never get them.

**A suspect group seals no batch.** Its numbers would catch up with the lost ones, and an unreadable newest batch could then pass for its own.

The leader confirms its leadership between the store's answer and the comparison, or a deposed one would stop its node over its successor's batches.
A directory that is not mounted lists no batches, so a list counts only if the cluster's claim is there too.

## A group that has lost nothing

When every disk goes back a few seconds, an idle group may lack no batch. It was cleared, sealed one, and so made its newest disks old: the operator put those back, and they exited.
For a while the simulator put the archive back too, which hid that.

| option | why not |
|---|---|
| Pass over empty batches in the comparison | An open permit is in no batch. Only an empty one shows that a backup lacks it (`CHANGED_IS_IDLE`) |
| Clear no group until all are | One group that is down would stop all effects |
| Wait 5 s after the clearing | It helps only if another group stops the same nodes by then. It stays, for the control group |
| Seal no idle batch after a clearing | The batch in the failing story came from a sweep, which garbled reads had set off. And after a wrong vouch, only an upload showed the rollback |
| **Hold back batches without news until every group is cleared** | Chosen. A leader asks the others once. A group that has changed seals as ever, and one that holds back compares itself with the store, vouched or not |

A group that takes new work on old disks does seal it. Its newest disks then exit, since they lack confirmed history: keep the disks that it runs on, or restore.
So does a batch of notes that the backup had yet to seal, or an empty one from a later leader that replayed changes. None of those is silent.

## The control group

It has no stream, so a revoked API key came back with its disks, and could make itself another. A restore point now has the control state's version, and a leader that has a lower one stops its node.
While the group is suspect, it refuses every change but the revoke of a key. Keys still work meanwhile, since a cut must: so until the store answers, a key that old disks have brought back can read and cut.
A point that cannot be read is passed over, or one damaged object would hold up the group for good.

## What it does not cover

History that never reached the archive, and a cluster without one.
