# A bad sector in the log keeps a node from starting

**Found by** a tester of disks, who made one segment give `EIO`. Every start ended with that error, and no next step.

**Cause.** The log returns any error of a read. Only the stores take `EIO` for damage.

**Tried and undone.** An unreadable segment became a gap, and its file was removed. That assumed that `EIO` means lost data, but it may pass, as when shared storage is slow to return.
A tester of the fix lost confirmed rows with it in two ways, with no byte damaged:

- short-logs-follow-lagging-member: two members could not read their newest segments at one start, and followed the third, which lagged. The group served 5 of 15 rows.
- passing-read-error-deletes-segment: all members could not read an older segment, and each deleted it.

Taking bad blocks for zeros would pass for a torn write.

**Now.** The node exits and keeps its files, and the message says to start it again, or else to give it an empty directory.
An unreadable `control.state` counts as corrupt, and is fetched again. `TestAnUnreadableSegmentFailsTheStartAndLosesNothing` shows the first.

**Open.** The node does not repair itself: test/cases/disks/unreadable-log-stops-start.py. A fix must keep the file, and wait for every other member.
