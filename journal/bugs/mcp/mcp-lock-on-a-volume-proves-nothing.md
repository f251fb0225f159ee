# A lock file on a volume proved nothing after a `chown`

Status: fixed.

Found by a tester of the connectors. A gateway crashed beside a helper, and its lock file was given to `chown` before the restart. The revoke stayed pending, and nothing said why.

**Cause.** A lock's name has the host's name, and the file's device and time of last change. A copy must prove nothing, since the original's holder may be alive, and a changed file cannot be told from a copy by these.

**Done.** The manual says what loses the proof. A gateway notes its holders' prefix beside the lock, and warns if that has changed while permits wait under the old one.

**Fix.** [The lock now goes by the file's time of birth.](../../dead-holders.md#the-lock-file)

**Tests.** `TestAChangedLockFileProvesNothingAndSaysSo` and `TestALockOfTheLastReleaseKeepsItsNameOverAChown`.
