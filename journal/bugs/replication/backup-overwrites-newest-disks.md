# A member on a backup overwrote the newest disks, or spliced its history onto theirs

Status: fixed in part.

**Found by** a reader of [an earlier entry](old-leader-overwrites-newest-disks.md), and shown by a tester of the disks. After a rollback of all three sinks, the newest disks were put back on two while the third led. They took its snapshot, or appended its entries to their own, and `status` was healthy.

**Cause.** Forks were found by terms and indexes alone. Equal terms are the usual case, since both histories start from the same disks and have one election. A snapshot beyond the follower's log was compared with nothing.

**Fix.** From cluster version 7, a run that comes to lead first logs its random id. Checkpoints and answers to polls carry the last 128 of these (`internal/replica/lineage.go`).
A starting replica exits if an answer has other ids over the indexes that both have committed, and a running one does the same before it installs a snapshot. Its disk stays as it is.
A replica that has joined does not exit for an answer, or one stray disk could stop a group that serves.

**Cost.** One small entry for each change of leader, which nothing waits for. Checkpoints and answers grow by up to 2 KB, and have new formats.

**Still open.** After more than 128 changes of leader on the backup, the two lists no longer overlap, and only terms and indexes are compared. No case shows this, since it takes that many elections.

**Tests.** `TestTheNewestDiskFollowsNoOtherHistoryWithTheSameTerms`, `TestARunningMemberTakesNoSnapshotOfAnotherHistory`, and test/cases/disks/backup-overwrites-newest-disks.py.
