# A member that stayed on its backup overwrote the newest disks

Status: fixed.

**Found by** reading, while fixing [the staggered rollback](../archive/staggered-rollback.md), and shown by a test. When a rollback is caught, two of three members exit, and the third stays up.
If the operator put the newest disks back on just those two, the third led, since the backup had had later terms. It then replaced their history with its own.

**Cause.** Raft acknowledges an append unseen if it falls among the entries that the follower has committed. A snapshot was installed whenever the log lacked its entry.

**Fix.** A replica compares an append, and a snapshot, with what it has committed (`internal/replica/fork.go`). If they differ the node exits, and its disk stays as it is.
The error of a rollback now says to stop all of the group's nodes first.

**Cost.** After a wrong vouch, a member that returns with the lost history exits, where it used to diverge in silence. Empty its disk, or put the others back.

**Test.** `TestAMemberOnOldDisksOverwritesNoCommittedEntry`.

**Later.** Terms and indexes [proved not to be enough](backup-overwrites-newest-disks.md).
