# An edit of a thread's state repeated the waiting node's writes

Status: fixed.

Found by a tester of the adapters. In both languages the API got the order twice.

**Cause.** An edit makes a new checkpoint, and a task's id comes from its checkpoint's.

**Fix.** A task keeps the id that it had before the edits. See [the account](../../what-survives-a-retry.md).

**Cost.** A fork from an older checkpoint also gets the first answers for the tasks that never ended there. The first version [refused a corrected write](corrected-state-cannot-write.md).

**Test.** `test/cases/adapters/edited-state-doubles-write.py`.
