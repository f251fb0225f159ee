# After an edit of the state, a node's corrected job got KEY_REUSED

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

A tester of the fixes to the adapters suspected it by reading, as a regression from 0.6.0. The corrected order was never made.

**Cause.** An edited task keeps its names, so its new job had the first job's carrier and keys. Only the node knew of the edit.

**Fix.** Such a job carries a mark, and its writes [look for their places](edit-that-drops-a-write-doubles-the-next.md) as the node's do. Celery has a header, which a chain passes on. BullMQ has a character after the encrypted token, which a worker of 0.6.0 ignores.

**Cost.** In such a job's retry, a write that differs is a new effect too, where another job's gets `KEY_REUSED`. If BullMQ drops such a job for its `deduplication`, the adapter does not finish its carrier.

**At that time:** If the corrected job runs before the one that it supersedes, that first job gets `KEY_REUSED`. Letting every job look for a free place would repeat a write with a timestamp whenever a resumed node adds its job again. New names after an edit, as in 0.6.0, silently repeat every unchanged job, which is worse.

**Test.** `test/cases/adapters/edited-nodes-job-cannot-write.py`. `superseded-job-meets-corrected-one.py` shows what is open.
