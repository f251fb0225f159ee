# A passing error of a store lost the last confirmed effect

Status: fixed.

**Found by** a tester of the core. One sink lagged by one effect, the second came back on a backup, and the third's store gave `EIO` at its start. The effect was lost, and its key acted again.

**Cause.** The rule for [unread segments](unreadable-log-stops-start.md) left stores out. Without its store a replica reported only what its records named as committed, which trails by a round.
A running replica whose store failed did the same, and was not even short.

**Fix.** A store that gives an error of the system, other than a missing file, makes its replica short and mending. It goes on when a member has all that its log had, or a leader is confirmed without it.
A bad checksum does not pass, so it is treated as before.

**The first fix missed blob files,** as a tester of that fix showed: a `committed` row was lost, and its permit was open again. The store hides a blob file's error from Pebble, which would panic, and so hid the errno from the replica too.
The replica's tests could not see that, since they inject the error above Pebble. The store now passes `EIO` on.

**Cost.** If the error lasts, the log had an entry that no other has, and the others have no leader, the group waits for an empty directory. The node's log is not trimmed until the snapshot has come.

**Tests.** `TestAnUnreadStoreIsNotCoveredByMembersThatHaveRestarted` and `TestAnUnreadStoreIsCoveredByAMemberWithAllThatItHad`.
`TestAnErrorOfTheSystemIsKeptWhicheverReadMeetsIt` fails each read of each of a store's files in turn.
