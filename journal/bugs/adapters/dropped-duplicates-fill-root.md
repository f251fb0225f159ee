# Jobs that BullMQ dropped as duplicates filled their root

Status: fixed in part.

Found by a tester of the adapters. After 10,000 adds the root refused every spawn.

**Cause.** Each add spawned a carrier, and only a worker finished one.

**Fix.** After an add with an id, the adapter reads the stored job, and finishes the new carrier unless that job has it.
A job with `deduplication` gets an id from its carrier. Without that, a retried parent could finish the carrier of its first copy, which might still be queued.

**Cost.** Such an add reads Redis once more. With `keepLastIfActive` BullMQ may make the job later, so those carriers are finished only if it does.

**Open.** A job that `replace` has removed keeps its carrier. Finishing it [lost a retried run's job](retried-debounce-finishes-queued-job.md), so that part was undone.

**Test.** `test/cases/adapters/dropped-duplicates-fill-root.py`. `replaced-jobs-keep-carriers.py` shows what is open.
