# A node deleted a segment that it could not read, before it had the entries again

Status: fixed.

**Found by** a tester of [the fix for unreadable segments](unreadable-log-stops-start.md). One sink lagged. The second had one passing `EIO` at its start.
The third answered its poll, and then lost its disk. The second removed its intact segment, and ten confirmed rows were on no disk.

**Cause.** The answers to a poll were taken for a copy. They ended the replica's being short, and with that the node trimmed its log and stopped trying the file.
Writing the test showed two more ways to the same loss, and these gave no error:

- A later round of polls lowered the floor to the lagging member's log, and the group went on from there.
- A catch-up that was half done at the next start cut off the rest, since a record replaced all that followed it, even where the entries were the same.

**Fix.** Each replica of such a node is *mending* until its store holds all that the group may have committed (`internal/replica/mending.go`).
Meanwhile the node trims nothing and tries the file. The replica [never lowers its floor](unread-segment-floor-falls.md), and reports the floor as its own last entry,
so that an emptied member takes it over. At a start, only a conflicting record cuts the log.

**Cost.** The log grows while one of the node's groups cannot catch up. Each mending replica makes one more checkpoint.
If the error lasts and the covering member loses its disk in that time, the group stops, as it does for two short logs.

**Tests.** `TestAnUnreadSegmentOutlastsTheMemberThatCoveredIt`, `TestEntriesThatAreWrittenAgainCutOffNothing` and [model/mending.pml](../../../model/mending.pml).
