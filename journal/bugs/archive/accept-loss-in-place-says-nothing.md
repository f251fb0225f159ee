# `--accept-loss` at the same location did not say to run it again

Status: fixed.

Found by a tester of [the fix for a backup](accept-loss-ignored-for-a-backup.md). With a backup put back where the archive was, the command exited 0, and a later check named the lost roots without its advice.

**Cause.** No move begins for the same location, so the first run signed an empty list, from the backup's old point. The advice is given only while no list is signed.

**Fix.** An empty list is never signed. The command no longer guesses whether it has seen the whole loss, and always says when to run it again. It costs nothing.

**Test.** `TestALossIsAcceptedWithABackupInTheLostPlace`.

## A lost root's id

`CreateRoot` and `Reauthorize` of a root that was given up said that the archive "has not given it back yet; try again", for good. The refusal now says that the root was given up, and to use a new id.
It stays `UNAVAILABLE`, since the call works once the objects are put back. The id cannot be freed: the tombstone is what keeps the old tokens dead, and it lacks the services and labels for a next epoch.
The test is `TestARootThatWasGivenUpWithItsArchiveSaysSo`.
