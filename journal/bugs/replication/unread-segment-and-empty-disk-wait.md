# A bad sector on one member and an empty disk on another stop the group

Status: fixed.

**Found by** a tester of disks, as a lead: the group waits although the third member has everything.

**Cause.** The member with the unread segment cannot know that. The segment may hold entries that it confirmed with the member that is now empty, and that the third never had.
Its `last-batch` is not synced, so after a loss of power that file may not name them.

**Not changed.** Going on would lose those entries. `status` names the node. Restarting it once the disk reads again loses nothing, and emptying it loses only what the third member lacks.

**Test.** `TestAnUnreadSegmentIsNotCoveredByOneMemberAndAnEmptyDisk` has both histories, and both ways out.
