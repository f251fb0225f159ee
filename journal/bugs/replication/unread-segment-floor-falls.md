# An old disk lowered the floor of an unread segment

Status: fixed.

**Found by** a tester of the core. A sink with an unread segment had joined, and had not caught up, when the leader came back on a backup. The third member lagged. Ten confirmed rows were lost, and the intact segment was deleted.

**Cause.** A replica under its floor polls again, and lowered the floor on any answers from members that were not empty.

**Fix.** It never lowers the floor while its disk hides entries. Each answer raises it at once, since the replica may answer polls before its own round ends.

**Cost.** If the floor was an entry that only the leader had, and the leader loses it in a crash, the group waits until the disk is read or emptied.

**Tests.** `TestAnOldDiskDoesNotLowerTheFloorOfAnUnreadSegment` and [model/unread.pml](../../../model/unread.pml).
