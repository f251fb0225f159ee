# One down partition kept a whole shard out of the restore points

Status: fixed.

**Found by** a tester of the archive. A certificate with an unknown outcome waited for a partition that was down, and the store lost a pack of its shard.
The shard's sweep never ended. A restore lacked roots of other services that had ended since, and the lost pack was not uploaded into any restore point.

**Cause.** [The wait for amendments](restore-lacks-known-amendment.md) puts such a root back into the queue `Again`, and a sweep ended only once that queue was empty. Routine sweeps stood still too.
With that mended, the case still failed, and so did its control. A leader that began as a suspect starts no sweep until it has heard that every group is cleared, unless its open batch has a change.
A partition that is down never says so, and each seal forgot the change, so the sweep began only if it looked between the two.

**Fix.** A sweep waits until each root that was queued when its listing ended has had one turn. One that is put back stays owed, so "known until" does not pass it. Nothing stored changes.
A leader that has sealed a batch no longer waits for the other groups before a sweep. That wait keeps other disks usable, and they lack that batch already.

**Rejected.** Waiting for the roots that have an older copy would let one of them hold the shard in the same way.

**Cost.** If the store has lost the older copy of a root that waits, restore points name that missing object until the partition is back. `archive check` and a restore both list it.
A group that has sealed nothing since it restarted still repairs a loss only once all groups answer, or something changes in it.

**Test.** `TestASweepEndsThoughACertificateWaitsForAPartition`.
