# A replica never catches up if too much log passes during each snapshot

Status: fixed.

**Found by** reading. A script showed it with a link of 6 MB/s, 3 MB/s of effects, and 128 MiB of memory.

**Cause.** The leader keeps the entries after a snapshot in memory, up to 2 GiB or an eighth of its limit (`compact` in `internal/replica/checkpoint.go`). Past that it drops them, and begins another snapshot, of a larger store.

**Attempt.** While it sent a snapshot, the leader refused ordinary work once the entries after it filled half that room. In one run of the script, on a crowded machine, no effect was admitted for 20 s at a stretch,
and the member still needed a second snapshot and was not ready after 130 s. That pause would grow with the store. So one slow link stopped a group that had a sound majority, and the change was not kept.

**Fix.** The leader sends those entries between the chunks, and [the receiver keeps them beside the snapshot](../../entries-beside-a-snapshot.md).

**Test.** `TestAReplicaCatchesUpWhileMorePassesThanTheLeaderCanHold`.

**Shared logs.** A node with no room still keeps 4 KiB after a snapshot, for the entries of an idle log with an archive. In the simulator's seed 9000000017, an idle log of two tenants
outgrew that during each of 21 snapshots. That floor is now for each tenant.
