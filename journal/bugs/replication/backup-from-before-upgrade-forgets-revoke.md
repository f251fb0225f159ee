# Backups from before the upgrade were noticed, and served all the same

Status: fixed.

**Found by** a tester of [the fix for copied files](restored-files-forget-revoke.md). Every node was put back from a backup of 0.6.0. Each logged that its directory was a copy, and a revoked root then committed an effect.

**Cause.** The restored maps were at cluster version 6, where an answer to a poll cannot say that it is from a copy. Each member took the others for originals.

**Fix.** At that version a copy counts a member as an original only once the member has joined and caught up, which its answer does say.

**Cost.** At version 6, a copy joins a little later, and needs a vouch if [every original lags](one-moved-disk-stops-group-in-upgrade.md). Answers of version 5 say neither, and a backup of 0.6.0 has nothing that shows it as a copy after a reboot.

**Tests.** test/cases/disks/backup-from-before-upgrade-forgets-revoke.py.
