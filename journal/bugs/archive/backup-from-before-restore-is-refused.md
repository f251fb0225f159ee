# A restored cluster could not take a backup of its archive from before the restore

Status: fixed.

**Found by** a tester of the archive. The store was lost after a restore, and before its next backup. `archive set --accept-loss` refused the earlier backup, and advised giving a backup.

**Cause.** `SetArchive` claimed only a place that was wholly empty. A place with only earlier generations had to show this generation's history.

**Fix.** It also claims a place whose newest restore point is of a cluster that this one was restored from.

**A first fix made a worse bug.** [A rehearsed cluster could claim its original's archive](rehearsal-claims-silent-original.md). That entry has the rule that remains, and its cost.

**Test.** test/cases/archive/backup-from-before-restore-is-refused.py.
