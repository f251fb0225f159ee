# A failed checkpoint write hung the node, and SIGTERM no longer worked

Status: fixed in part.

**Found by** a tester of disks, who filled a disk while a group had 2 MB to checkpoint. The node logged the failure, stayed ready, and could not be stopped.

**Cause.** Pebble keeps a large batch waiting for its flush, and retries a failed flush for ever. `Commit` looked at the store's health only after that.
The node's stop then waited for the commit.

**Fix.** The batch is written on a goroutine of its own, which a failed store leaves behind. A store also reports a failed write straight to the node, so that one with
no commit under way ends it too. And a node waits only 3 s for a disk that has failed, or 30 s for any, before it exits.

**Cost.** A goroutine for each checkpoint. A stop on a stalled disk now ends with status 1, and counts as a crash.

**Test.** `TestAFailedWriteFailsALargeCommitAndIsReported`.

**Not covered.** `EIO` in the background of an idle store is reported only by its next read or checkpoint, since it may be damage that the replica can repair.
