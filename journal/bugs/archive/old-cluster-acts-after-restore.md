# After a restore from a backup, the old nodes started again and committed

Status: fixed.

**Found by** a tester of disks and backups. The restored cluster certified a root as ended. The old machines then booted, found no claim in their own archive, and committed under that root.

**Cause.** A restore claimed only the places that it was given, and could not tell a backup from the cluster's own archive.

**Fix.** From version 7, each signed restore point names the place to which it was written. A restore is refused unless that place is among those given, and it claims that place first. It never opens the place unasked. `--without-claim` is the operator's word that no old node can use the place again.

**Cost.** A runbook that restores from a backup, or through another address of the store, needs one more flag. A point of an earlier version names no place, and is restored as before.

**Rejected.** `generation.json` could have named the place, but a move copies that file unchanged, and it is not signed.

**Test.** test/cases/disks/old-cluster-acts-after-restore.py and `TestARestoreFromABackupNeedsTheClustersOwnArchive`.
