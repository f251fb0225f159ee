# After an edit of the state, a node's corrected write got KEY_REUSED

Status: fixed in part.

Found by a second tester of the adapters, as a regression from the first fixes. A person corrected a rejected order, and it was never made. A fork and a loop's next round failed alike.

**Cause.** [An edited task keeps its keys](edited-state-doubles-write.md), although an edit is meant to change what it does.

**Fix.** After an edit, a write that gets `KEY_REUSED` is sent under a key from its place and its content. So an equal write is replayed, and a changed one goes out once.
If every task of the earlier checkpoint has a result, that step was over, and the new tasks keep their own ids.

**Cost.** A changed write takes two requests. One that differs only by a timestamp goes out again after an edit, as in 0.6.0.

**Open.** In JavaScript, an edit in the name of a waiting node leaves no result for that task, and the checkpoint does not say in whose name it was made. If the node loops to itself, its next round's equal write gets the last round's answer.
Undoing the first fix would double the writes at every other edit, which is worse.

**Test.** `test/cases/adapters/corrected-state-cannot-write.py` and `forked-thread-skips-write.py`. `edited-loop-skips-equal-write.py` shows what is open.
