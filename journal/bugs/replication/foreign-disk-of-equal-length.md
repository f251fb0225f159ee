# Another cluster's log of equal length joined during the upgrade

Status: fixed.

**Found by** a tester of [the proof of a disk](foreign-disk-joins-in-the-upgrade.md). An upgraded sink got the volume of another cluster with as many entries. It led, and the ledger had 0 of 10 confirmed rows.

**Cause.** A leader sends nothing again that it knows a member to have. So a replica took its log for proven if it ended where the leader, or a farewell, said.

**Fix.** Both guesses are gone. A replica whose sample the leader would withhold joins in a higher term, as one on an old disk does. The next leader then knows nothing of it, and sends the sample.

| option | why not |
|---|---|
| Ask for a digest in the poll | The first upgraded node has only peers of 0.4.0 |
| Ask the leader to hand over | Raft lets a member ask only for itself |

**Cost.** One election in each group for each upgraded member, which ends the calls under way as `OUTCOME_UNKNOWN`. In three rolling upgrades from 0.4.0 at 1,600 effects a second, no effect failed.
If the leader no longer has the sample in memory, the replica gets a snapshot.

**Test.** `TestAnotherClustersLogOfEqualLengthIsNotBelieved`.
