# A node with a slow disk cannot be replaced while repair is off

Status: open.

**Found by** a tester of the operator's tools. docs/faults.md said of a stalled or slow disk, "Replace the node if it lasts". With repair off and syncs of 1.5 s at one sink, every `rootfence node replace` of that sink was refused with "node sink-2 has not saved the newest map; try again when `rootfence status` no longer shows this". Waiting does not help, since each try changes the map anew. `--dead` is refused for a node that answers, so the operator has to stop the node first, which leaves its groups with two members.

**Cause.** `move` in internal/server/admin/moves.go announces the new node as a standby, which changes the map. It then gives every member, the one that is leaving included, only `checkTimeout` (2 s) to save that map, and a save takes several syncs. When the time is over it withdraws the announcement, so the next try begins from nothing. With repair on, the new node is usually a standby already, and a second try passed, also with syncs of 3 s and 6 s. By reading, a slow disk at any other member of the group has the same effect, and so has a new node that repair would not choose as a standby.

Release 0.6.0 replaces the node at the first try.

**Not tried.** A longer wait would only move the bound, since the whole call has 10 s. To keep the announcement after a refusal would make restarts wait for a node that the operator may have given up.
The announcement stays, because [without it a restart could forget a group's only copy](move-by-hand-is-forgotten.md), which is worse than a refusal with two ways round it.

**Why the rule stays.** The member that is leaving cannot be exempt, since it is the one whose stale map [lost ten confirmed effects](move-by-hand-is-forgotten.md). That bug was worse than this one.
The refusal and the manual now say to stop the node and replace it with `--dead`, which was tried with this fault and works. No fix was attempted that keeps the node running.

**Test.** [The case](../../../test/cases/disks/slow-disk-cannot-be-replaced.py).
