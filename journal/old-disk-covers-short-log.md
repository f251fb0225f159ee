# An old disk spoke for a log that had lost its end

**Found by** reading, and shown on real processes. One sink lagged, the second lost its log's end, and the third came back on a backup. The group served 2 of 12 confirmed rows, and nothing said so.
It made no difference whether the backup was from before the upgrade to version 5 or after it.

**Cause.** A [short](short-logs-follow-lagging-member.md) replica goes on once all the others have answered, and takes what they lack for unconfirmed. The records that named those entries as committed were lost with them.
A disk from before the upgrade also answered until it heard of version 5, and was then set aside.

**Fix.** `last-batch` now has each group's newest committed entry too. The replica reports it, and no log short of it gets a vote, so the group stops.
And where version 5 is known, an answer that reports an earlier one covers nothing.

**Cost.** About eight more bytes for each group in `last-batch`. Earlier programs pass over them.

**Not covered.** No record names the last batch as committed. If only that is missing on the lagging member, and the old disk is from after the upgrade, it is lost unseen.
It cannot be told from a batch that was never confirmed, and no member has it undamaged. Two fixes were built. Each stopped the script's group, and neither was kept.

| attempt | why it failed |
|---|---|
| Wait whenever the answers lack any entry that the log had | One damaged disk and one other restart then stop a group that has lost nothing, until a person empties that disk. Four of the simulator's tests stalled so, and 3 of 3,000 histories of `TestRandomFaults` |
| Answer only once a majority has synced a record that names the entry as committed, by committing an empty entry after it | Every effect and fence takes two rounds: 46 frames for ten appends, where 26 are allowed. Three tests of the replica failed, and one of the simulator's scripts. It was unfinished too: a leader that hands over, or is new, still applied entries without the second round |

The second could be finished, at that price, so a fix is left to try. A cheaper half is for the leader to write its commit index into `last-batch` before it answers.
That was not built: it does nothing if the short log is a follower's, and every answer would wait for the leader's own disk.

**Tests.** `TestADiskFromBeforeTheUpgradeCoversNoLoss` and `TestAnOldDiskDoesNotHideWhatAShortLogHadCommitted`.

test/cases/disks/last-batch-lost-unseen.py shows what is left.
