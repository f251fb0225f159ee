# Two logs that had lost their ends followed a member that lagged

Status: fixed in part.

**Found by** reading, and then shown on real processes. One of three sinks was killed, ten more effects were confirmed, and the other two logs were cut before those.
The group started, and its ledger had 5 of 15 confirmed rows.

**Cause.** A [short](emptied-logs-forget.md) replica went on as soon as any member with a log had answered it. It did not know what it had lost.
The same gap hid a second loss: no record names an idle group's last entry as committed, so damage to that entry on every member went unseen if another batch followed it.

**Fix.** With each batch's number, `last-batch` now has each group's last entry. A replica whose log ends before that entry is short too, wherever the damage is.
It goes on only when a member has as much as it had, or so many have answered that the rest are no majority (`internal/replica/short.go`).
Where that record is missing, only the second will do.

| option | why not |
|---|---|
| Always wait for that many members | Two damaged logs would stop a group whose third member has everything |
| Go on if the member that answers leads | It may have been cut off and deposed |

**Cost.** About ten more bytes for each group in the unsynced write that follows each sync. A group also stops if the lost entries were never confirmed, since nobody can tell.
An operator then restores, or empties the damaged directories to accept the loss.

**Tests.** `TestShortLogsDoNotFollowAMemberThatLags`, `TestShortLogsFollowAMemberThatHasAllThatTheyHad`, `TestDamageToTheLastEntryOfEveryCopyStopsTheGroup`,
and [model/short.pml](../../../model/short.pml). The simulator's nodes now keep these marks too.

**Not covered.** A disk that [forgets its synced `last-batch` too](last-batch-hides-lost-ends.md) hides its loss. A majority of empty or rolled-back disks knows of no loss at all.
