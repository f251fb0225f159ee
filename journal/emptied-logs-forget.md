# Logs that had lost their end passed for whole

**Found by** a tester of disks, who cut every node's log files to 0 bytes. All nodes became ready, a revoked root committed, and a confirmed key ran again.
The same tester read that any damage to a log's last batches passes for a torn write. A test with logs that are cut short confirmed that.

**Cause.** A log showed damage only as a gap between two intact batches.

**Fix.** After each sync, and before any answer, the node writes the batch's number into `last-batch`, outside `log/`. A log that ends before that number is set aside
with its stores, as one that is gone always was. If that file is missing too, as on a disk of 0.4.0, a log that has been used and has no batch is set aside.

**Cost.** One more write for each sync, of 16 bytes into the page cache. A node whose last batch is damaged now copies everything, where it used to fetch a few entries.
So does one on a copy that was made file by file while it ran.

**Tests.** `TestAGroupStopsIfEveryLogHasLostItsEnd` and `TestANodeWhoseLogHasLostItsEndCatchesUp`.

| option | why not |
|---|---|
| Ask that the log has a record of each group that has checkpointed | It sees only a log that has lost everything |
| Keep each group's last committed entry outside the log | A replica logs that with its next entry, so an idle group's last revoke would not be covered |
| Sync `last-batch` too | Every answer would wait for two syncs |

**Not covered.** If every member loses power, and also its log's last seconds, `last-batch` may have lost as much. That is a rollback of all disks, which only an archive can show.
