# A BullMQ job whose id had been used before made no effect

Status: fixed.

Found by a reader of the manual. A run added a job with the name and `jobId` of one that had been removed, and the second job replayed the first one's answers.

**Cause.** The carrier was named by the name and the id alone.

**Fix.** From its second use within a run, tool call or job, an id also has its ordinal in the name. If BullMQ drops that add, [its carrier is finished](dropped-duplicates-fill-root.md).

**Cost.** None.

**Test.** `test/cases/adapters/job-id-used-again-is-skipped.py`.
