# Another cluster's disk still passed by term and index alone

Status: fixed.

**Found by** a tester of [the last fix](foreign-disk-of-equal-length.md). Two clusters of 0.4.0 had equally long logs and had checkpointed. In a rolling upgrade, the last sink got the other's volume. It led, and the ledger had 0 of 10 confirmed rows.

**Cause.** A leader that has restarted has no entry before its checkpoint, and offers a snapshot in place of the sample. The replica had that term and index, and took itself for proven.
Reading the other proofs showed a second way. On a busy node the log has no record left of an idle group, so there was no sample, and any position that the leader's log also had would do. That too lost 10 of 10 rows on real nodes.

**Fix.** In both cases the replica takes the snapshot, and no longer skips it for having its position. If it drops later entries for that, it votes for no log short of them.

**Cost.** In an upgrade from 0.4.0, a member of an idle group usually gets its store anew, and needs room for that. Another cluster's store is then replaced, and the node does not exit.
A member with no sample may wait for the leader's next checkpoint, about 30 s.

**What still goes by position.** Only the first has been tried.

| case | why it stays |
|---|---|
| An unproven replica leads, after 3 s with no other leader, [if all are unproven](foreign-disk-leads-after-restart.md) | Somebody must lead, and [their logs may have nothing to compare](foreign-disk-leads-when-all-are-upgraded.md) |
| It has no sample, and the leader has not committed as far as its checkpoint | Waiting for the snapshot could stop the group |
| Its sample is before its checkpoint, and the leader has another term there | A snapshot may have replaced that entry. The leader may by then count on earlier entries, and would send no snapshot |
| It has never committed a command | There is nothing to compare |
| It crashes between the snapshot and the next append | The old log's entries after the snapshot are replayed |

**Tests.** `TestAnotherClustersLogIsNotBelievedForHoldingTheLeadersCheckpoint`, `TestAnotherClustersStoreIsNotBelievedForWantOfASample` and `TestTheirOwnDisksAreClaimedWithNoSample`.
