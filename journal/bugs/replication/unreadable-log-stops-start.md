# A bad sector in the log keeps a node from starting

Status: fixed in part.

**Found by** a tester of disks, who made one segment give `EIO`. Every start ended with that error, and no next step.

**Cause.** The log returns any error of a read. Only the stores take `EIO` for damage.

**Tried and undone.** An unreadable segment became a gap, and its file was removed. That assumed that `EIO` means lost data, but it may pass, as when shared storage is slow to return.
A tester of the fix lost confirmed rows with it in two ways, with no byte damaged:

- short-logs-follow-lagging-member: two members could not read their newest segments at one start, and followed the third, which lagged. The group served 5 of 15 rows.
- passing-read-error-deletes-segment: all members could not read an older segment, and each deleted it.

Taking bad blocks for zeros would pass for a torn write.

After that the node exited, and advised an empty directory, even if the error was only a lack of permission.

**Fix.** A segment that gives `EIO` is passed over, and every replica of the node is [short](short-logs-follow-lagging-member.md). Since nobody knows what the segment had,
each waits until so many members have answered that the rest are no majority, and until [a leader has been confirmed without it](deposed-leader-covers-unread-segment.md). The file stays [until the node has the entries again](unread-segment-deleted-before-catching-up.md).
Until then the node tries the file every 5 s, and exits when it can be read, so that its next start has the whole log. Any other error ends the start, with no advice.
An unreadable `control.state` counts as corrupt, and is fetched again.

**A third loss.** Without the wait for a leader, a tester lost 10 of 11 confirmed rows: one member lagged, one came back on an old disk, and the answers of those two covered a passing error.
Members that have restarted need this one's answer, so they now wait as if it were down. The cost: after a crash of a whole group, a lasting bad sector on one member needs an empty directory or a vouch. `status` [names the node](damaged-disk-not-in-status.md).
I first asked the node's routes who leads, but they are empty until somebody makes a call. `TestAnUnreadSegmentIsNotCoveredByMembersThatHaveRestarted` fails without the rule.
The next tester lost the same rows through a leader that was heard before it restarted. So a peer's restart now forgets that a leader was heard (`TestALeaderThatHasRestartedSinceCoversNoUnreadSegment`).

**Tests.** `TestANodeGetsAnUnreadableSegmentFromItsPeers`, `TestAPassingErrorOfReadingLosesNothing`, which plays both of the losses above, and `TestAnUnreadableSegmentIsReportedAndLosesNothing`.

**After a clean stop** the node does know how far its log went, since it marks `last-batch` as final. A member that has as much then covers the segment.
The tests are test/cases/disks/bad-sector-stops-restarted-group.py and `TestAfterACleanStopAnUnreadSegmentIsCoveredOnlyByAllThatItHad`.

**Open after a crash:** test/cases/disks/bad-sector-stops-crashed-group.py. If the unread log is the longest, the wait is needed: its last entry may have been confirmed with a member that is now on an old disk, and the answers would be the same.
Otherwise the synced `last-batch` could be trusted too. That was not done, since a disk that fails in a loss of power may have dropped that write, as in `TestADeposedLeaderCoversNoUnreadSegment`.
