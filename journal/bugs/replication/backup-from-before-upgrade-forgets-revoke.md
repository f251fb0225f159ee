# Backups from before the upgrade were noticed, and served all the same

Status: fixed.

**Found by** a tester of [the fix for copied files](restored-files-forget-revoke.md). Every node was put back from a backup of 0.6.0. Each logged that its directory was a copy, and a revoked root then committed an effect.

**Cause.** The restored maps were at cluster version 6, where an answer to a poll did not say that it is from a copy. Each member took the others for originals.

**Fix.** A copy says so at every version, in bytes that older programs do not read. A first fix trusted only members that had caught up, and [stopped a group whose originals lagged](one-moved-disk-stops-group-in-upgrade.md).

**Limit.** A backup of 0.6.0 has nothing that shows it as a copy after a reboot.

**Tests.** test/cases/disks/backup-from-before-upgrade-forgets-revoke.py.
