# `archive set --accept-loss` did nothing if the new place was a backup

Status: fixed.

**Found by** a tester of the archive. The command exited 0, and `root list` then failed for good on a root that the backup lacked.

**Cause.** The loss was recorded only in an empty place.

**Fix.** It is recorded in any place that the command accepts, unless that has a record. The second run no longer says to keep the lost place. It costs nothing.

**Test.** `TestALossIsAcceptedAlsoWithABackupOfTheArchive`.
