# An upgraded node without room for a snapshot waits for a person

Status: fixed. [Older data is adopted offline](../../adopt-older-data.md), so this upgrade no longer exists.

**Until that later fix.** The case shows it.

**Found by** a tester of [the fix for foreign disks](foreign-disk-of-equal-length.md). A sink of 0.4.0 had a store of 594 MB and 600 MiB free. It was stopped for 40 s under a light load, and upgraded.
It never became ready, and 0.4.0 then ran out of space on the same snapshot. `/readyz` said that it waited to hear from its peers, although they answered.

**Cause.** The replica proves its disk by an entry that it has committed. A leader that has checkpointed meanwhile keeps only the entries after that one, so it sends a snapshot.
It also forgets what the member had, which is why going back does not help. The wrong message came from the polls, which a replica repeats while it is behind.

**Fixed so far.** `/readyz` names the lack of room, as `status` did. `TestReadinessNamesALackOfRoomBeforeAnOpenPoll` shows that.

These were reasoned through, and not tried:

| option | why not |
|---|---|
| Undo the fix, or believe the log's position | Another cluster's log then joins, and loses confirmed rows. This stall loses nothing |
| Have the leader keep the entry | The first upgraded node has only leaders of 0.4.0 |
| Delete the old store first | It may be the only copy of what the others lose next |
