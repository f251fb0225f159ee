# After a loss of power, an old `last-batch` hid the loss of two logs' ends

Status: assumed. A part was fixed, and the promises leave out the rest.

**Found by** a reader of [an earlier entry](short-logs-follow-lagging-member.md). If two logs lose synced batches in a loss of power, and the third member lags, the group should stop. It went on without confirmed entries.

**Cause.** `last-batch`, which shows such a loss, was synced only at a clean stop. A first fix synced it 200 ms after a write, which only narrowed the gap.

**Fix.** It is synced after the log and before any answer. The two syncs cannot overlap: an ordinary loss of power could then leave `last-batch` ahead of every member's log, and stop a group that had lost nothing.

**Cost.** Each batch of a node's log takes two syncs in a row, so the disk's part of a commit's time doubles. [Twins](../../one-wait-for-each-commit.md) later took most of that cost back.

**No fix exists if both disks also forget the synced `last-batch`.** Take two histories in which C is down. In the first, A and B lose power just before an effect arrives. In the second they confirm it, and their disks forget every write since that moment.
All three disks are then the same in both histories, whatever a node writes and however often it syncs. The group must serve in the first, so it serves in the second. Only a witness that hears of each effect before its answer could tell, and that is a larger majority, as five replicas give.

**Tests.** test/cases/disks/last-batch-hides-lost-ends.py takes back the write to `last-batch` unless strace has seen it synced. test/cases/disks/two-disks-forget-synced-writes.py takes it back regardless, and shows what is left.
