# A rehearsed cluster claimed the archive of its silent original

Status: fixed.

**Found by** a tester of the fixes to the operator's tools. Release 0.6.0 did not have it. The rehearsed cluster was given the original's archive with `archive set --accept-loss`, while the original was paused. All six of the original's nodes then exited for good.

**Cause.** [Taking a backup from before a restore](backup-from-before-restore-is-refused.md) was refused only if an old node answered. So silence was taken for a stop.

**Fix.** A restore records that it took the earlier cluster's place, and only such a cluster may claim that cluster's backup.

**Cost.** A cluster that 0.6.0 restored has no such record, so it is refused as it was in 0.6.0. Recording rehearsals instead would have let the rehearsals of 0.6.0 through.

**Test.** test/cases/disks/rehearsal-claims-silent-original.py.
