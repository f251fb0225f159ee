# After a loss of power, an old `last-batch` hid the loss of two logs' ends

Status: fixed in part.

**Found by** a reader of [an earlier entry](short-logs-follow-lagging-member.md). If two logs lose synced batches in a loss of power, and the third member lags, the group should stop. It went on without confirmed entries.

**Cause.** `last-batch`, which shows such a loss, was synced only at a clean stop. The kernel may keep a write for half a minute.

**Fix.** It is synced in the background, 200 ms after a write, and a failed sync stops the node.

**Cost.** Up to five more syncs a second on each node. No answer waits for them.

**Still open.** A loss of the batches of those last 200 ms goes unseen: test/cases/disks/last-batch-hides-lost-ends.py. No member then has an undamaged copy, so this is outside the promises' assumptions.
Syncing the file before each answer was not built. It must follow the log's sync, so it would double the time of every commit, and a disk that loses one synced write in a loss of power may lose the next too.

**Test.** `TestTheLastBatchIsSyncedSoonAndAFailureStopsTheLog`.
