# An old disk spoke for a log that had lost its end

Status: fixed. See [one rule for a damaged log](../../one-rule-for-a-damaged-log.md).

**Found by** reading, and shown on real processes. One sink lagged, the second lost its log's end, and the third came back on a backup. The group served 2 of 12 confirmed rows, and nothing said so.
It made no difference whether the backup was from before the upgrade to version 5 or after it.

**Cause.** A [short](short-logs-follow-lagging-member.md) replica goes on once all the others have answered, and takes what they lack for unconfirmed. The records that named those entries as committed were lost with them.
A disk from before the upgrade also answered until it heard of version 5, and was then set aside.

**Fix.** `last-batch` now has each group's newest committed entry too. The replica reports it, and no log short of it gets a vote, so the group stops.
And where version 5 is known, an answer that reports an earlier one covers nothing.

**Cost.** About eight more bytes for each group in `last-batch`. Earlier programs pass over them.

**Until that later fix.** No record names the last batch as committed. If only that is missing on the lagging member, and the old disk is from after the upgrade, it is lost unseen.
It cannot be told from a batch that was never confirmed, and no member has it undamaged. Two fixes were built. Each stopped the script's group, and neither was kept.

| attempt | why it failed |
|---|---|
| Wait whenever the answers lack any entry that the log had | One damaged disk and one other restart then stop a group that has lost nothing, until a person empties that disk. Four of the simulator's tests stalled so, and 3 of 3,000 histories of `TestRandomFaults` |
| Answer only once a majority has synced a record that names the entry as committed, by committing another entry after it | It works, but changes what three tests of the replica require. See below |

**Why one round cannot do.** Let A lead, B follow, and C lack the entry. B's log loses it, and A starts without it.
Either A confirmed it and is on a disk from just before, or A crashed before its own sync, and confirmed nothing. A leader sends before it syncs, so all three disks are the same in both histories.
To stop is to stop for one damaged disk and one crash, and to go on is this bug. B can tell them apart only if it writes down something that A sent after its sync, before A answers.
So a leader must sync before it sends, and then one slow disk delays everybody, or there must be a second round. To wait for all three members would stop a group that has one down.
For the same reason it is not enough for the leader to write its commit index into `last-batch`. That would only make the script pass, whose short log is the leader's.

**The second round, finished.** A leader applied a command only once an entry that it had proposed after that command's commit was committed too. An idle one proposed an empty entry.
Each Role began after such an entry, which covers a new leader and a handover. Reads see only what is applied. A majority is enough, so one member may be down.
Followers of 0.4.0 take empty entries, but a leader of 0.4.0 would answer after one round. The script's group stopped. So did a test's, with either log short, and also if only the next leader's read had shown the entry.

| test | with the second round |
|---|---|
| `TestAForgottenAcknowledgementAmongFive` | Fails under any such rule. It needs an answer while only two of five members can talk |
| `TestAStartHoldsNothingOfTheLogThatTheStoreHas` | 13 records and entries, where 10 are allowed |
| `TestABusyLeaderSendsTwoFramesForEachAppendAndTheSpareCatchesUp` | 82 frames, or 46 in an earlier form, where 26 are allowed |
| `TestSnapshotScriptsWithAnArchive` | The empty entries outgrew `minSnapshotHold`, so a member needed two snapshots. It passed with twice that room |

The rest of the simulator and of the replica's tests passed. The rule was not kept, since the first three tests would have had to be rewritten or loosened, and every effect and fence would wait for two syncs in turn.
It saves no data: no member has the batch, so the group only stops. And it sees nothing if a loss of power has also taken the end of `last-batch`.

**Tests.** `TestADiskFromBeforeTheUpgradeCoversNoLoss` and `TestAnOldDiskDoesNotHideWhatAShortLogHadCommitted`.

test/cases/disks/last-batch-lost-unseen.py shows what is left.
