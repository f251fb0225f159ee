# A replica never catches up if too much log passes during each snapshot

Status: open.

**Found by** reading. test/cases/disks/catch-up-never-ends.py shows it.

**Cause.** The leader keeps the entries after a snapshot in memory, up to 2 GiB or an eighth of its limit (`compact` in `internal/replica/checkpoint.go`). Past that it drops them, and begins another snapshot, of a larger store.

**Attempt.** While it sent a snapshot, the leader refused ordinary work once the entries after it filled half that room. In one run of the script, on a crowded machine, no effect was admitted for 20 s at a stretch,
and the member still needed a second snapshot and was not ready after 130 s. That pause would grow with the store. So one slow link stopped a group that had a sound majority, and the change was not kept.

**Open.** The leader could keep those entries in the shared log on disk, but nothing reads that after a start. Raise the memory limit, or lower the load until the node is ready.

**Shared logs.** A node with no room still keeps 4 KiB after a snapshot, for the entries of an idle log with an archive. In the simulator's seed 9000000017, an idle log of two tenants
outgrew that during each of 21 snapshots. That floor is now for each tenant.
