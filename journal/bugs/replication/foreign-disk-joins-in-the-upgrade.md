# During the upgrade, another cluster's disk of 0.4.0 still joined

Status: fixed in part.

**Found by** reading, and shown on real processes. One sink was upgraded, and got the volume of another cluster that had only run 0.4.0. It led, and the ledger lost confirmed rows.

**Cause.** Such a directory [names no cluster](foreign-disk-joins.md), unless its map or keys have changed, and the node claimed it as soon as its peers had answered.

**Fix.** The entries themselves differ. Each replica takes its last committed command as a sample, and refuses the leader's appends until the leader has sent that entry again (`internal/replica/proof.go`).
If the two differ, the node exits and keeps its files. The node claims the directory when all its replicas have compared. A leader of 0.4.0 needs to know nothing of this.

Until then a replica is not ready, acknowledges nothing new, and leaves the leading to the others for as long as they had a leader in the last 3 s.
It never leads while it has committed entries that all the others lack: a second script showed that such a disk won once all had restarted, and replaced their stores by snapshot.
It needs no sample if it gets a snapshot, or if an operator vouches.

| option | why not |
|---|---|
| Copy everything from the peers at each upgrade | It needs twice the disk, and cannot work if all are upgraded at once |
| Compare digests of the stores | Members checkpoint at different entries, and a peer of 0.4.0 sends none |
| Take a log for proven if it ends where the leader or a farewell says | Tried, to spare an election. [Another log of that length passed](foreign-disk-of-equal-length.md) |
| Never lead while a majority of the others is proven | Tried. They may have restarted too, and then wait for the unproven member's last entries |

**Cost.** If all members are upgraded at once, their group starts 3 s later. If an unproven member really has the only copy of a committed entry, because another disk is old or damaged,
its group waits for a vouch. That cannot be told from a foreign disk.

**Tests.** `TestADiskThatNamesNoClusterIsNotBelievedIfItIsAnothers`, `TestAnotherClustersDiskDoesNotLeadWhenAllHaveRestarted`, `TestTheirOwnDisksAreClaimedHoweverTheNodesAreUpgraded` and `TestRandomFaultsOnDisksThatNameNoCluster`.

**Not covered.** A replica that leads before it is proven is compared only by members that are unproven too. So it now [leads only if all are](foreign-disk-leads-after-restart.md).
A replica whose log has no command left compares only positions, and relies on the node's other groups. The single node of `rootfence dev` has nobody to compare with, and no file of 0.4.0 holds the cluster's id.
