# A node with a full disk cannot be replaced, and its groups go on refusing effects

Status: open.

**Found by** a tester of the operator's tools. When `status` says "N is low on disk", docs/operating.md and docs/faults.md said to free some space or to replace the node. With default settings, one sink's disk was filled completely, and the sink ran on. Every `rootfence node replace` of it was refused with "node sink-2 has not saved the newest map; try again when `rootfence status` no longer shows this", and effects got `OVERLOADED` meanwhile. `status` does not show that line, and the refusal named no way out. `--dead` is refused for a node that answers, so the operator has to stop the node first. With 1 MiB left on the disk, the replacement succeeds.

**Cause.** `move` in internal/server/admin/moves.go requires that every member of the group has saved the newest map (`unsavedMaps`), also the member that is leaving. `node add` and the announcement of the standby both change the map, and a node with a full disk only logs "cannot save the cluster map". A slow disk meets the same rule if repair is off.

Release 0.6.0 replaces the node, and effects are committed again.

**Why the rule stays.** The member that is leaving cannot be exempt, since it is the one whose stale map [lost ten confirmed effects](move-by-hand-is-forgotten.md). That bug was worse than this one.
The refusal and the manual now say to stop the node and replace it with `--dead`, which was tried with this fault and works. No fix was attempted that keeps the node running.

**Test.** [The case](../../../test/cases/disks/full-disk-cannot-be-replaced.py).
