# A replica never catches up if too much log passes during each snapshot

**Found by** reading. test/cases/disks/catch-up-never-ends.py shows it.

**Cause.** The leader keeps the entries after a snapshot in memory, up to 2 GiB or an eighth of its limit (`compact` in `internal/replica/checkpoint.go`). Past that it drops them, and begins another snapshot, of a larger store.

**Open.** No fix was built. Refusing effects until the member has caught up would let one slow link delay everybody.
The leader could keep those entries in the shared log on disk, but nothing reads that after a start. Raise the memory limit, or lower the load until the node is ready.
