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

## What it does not cover

History that never reached the archive, and the control group, which has no stream.
