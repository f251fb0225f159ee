# After an edit of the state, a node's corrected write got KEY_REUSED

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. A person corrected a rejected order, and it was never made. A fork and a loop's next round failed alike.

**Cause.** [An edited task keeps its keys](edited-state-doubles-write.md), although an edit is meant to change what it does.

**Fix.** After an edit, a write that gets `KEY_REUSED` [tries the other places](edit-that-drops-a-write-doubles-the-next.md). So an equal write is replayed, and a changed one goes out once.
If every task of the earlier checkpoint has a result, that step was over, and the new tasks keep their own ids.

**Cost.** A changed write takes several requests. One that differs only by a timestamp goes out again after an edit, as in 0.6.0.

**A loop.** In JavaScript, an edit in the name of a waiting node leaves no result for that task. If the node looped to itself, its next round's equal write got the last round's answer.
The adapter now wraps `bulkUpdateState`, and records those names in the edit's metadata. The process that edits must therefore import the adapter.

**Test.** `test/cases/adapters/corrected-state-cannot-write.py` and `forked-thread-skips-write.py`. `edited-loop-skips-equal-write.py` has the loop.
