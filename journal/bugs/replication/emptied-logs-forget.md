# Logs that had lost their end passed for whole

Status: fixed in part.

**Found by** a tester of disks, who cut every node's log files to 0 bytes. All nodes became ready, a revoked root committed, and a confirmed key ran again.
The same tester read that any damage to a log's last batches passes for a torn write. A test with logs that are cut short confirmed that.

**Cause.** A log showed damage only as a gap between two intact batches.

**Fix.** After each sync, and before any answer, the node writes the batch's number into `last-batch`, outside `log/`. If the log ends before that, its replicas are *short* (`internal/replica/short.go`).
A short replica answers no poll until [its loss is covered](short-logs-follow-lagging-member.md), so a group in which all are short stops. The file `lost-batch-N` keeps that over restarts,
until the batch can be read again or every replica has had its answer. With no `last-batch`, as on a disk of 0.4.0, a used log that has no batch is short too.

**Cost.** One more write for each sync, of 16 bytes into the page cache. The log is not trimmed while a replica is short.

**Tests.** `TestAGroupStopsIfEveryLogHasLostItsEnd`, `TestAGroupGoesOnIfItsLogsCanBeReadAgain` and `TestANodeWhoseLogHasLostItsEndCatchesUpOnItsStores`.

| option | why not |
|---|---|
| Set such a log and its stores aside, as for a log that is gone | That was the first fix, and a second tester broke it twice. One bad bit made a node copy everything beside its old stores, which took it below its reserve and stopped effects. And one passing read error on all members stopped the group for good |
| Ask that the log has a record of each group that has checkpointed | It sees only a log that has lost everything |
| Keep each group's last committed entry outside the log | A replica logs that with its next entry, so an idle group's last revoke would not be covered |
| Sync `last-batch` too | Every answer would wait for two syncs |

**Not covered.** If every member loses power, and also its log's last seconds, `last-batch` may have lost as much. That is a rollback of all disks, which only an archive can show.
