# Jobs that BullMQ dropped as duplicates filled their root

Status: fixed.

Found by a tester of the adapters. After 10,000 adds the root refused every spawn.

**Cause.** Each add spawned a carrier, and only a worker finished one.

**Fix.** After an add with an id, the adapter reads the stored job, and finishes the new carrier unless that job has it. It does the same for a job that `replace` has removed.
A job with `deduplication` gets an id from its carrier. Without that, a retried parent could finish the carrier of its first copy, which might still be queued.

**Cost.** Such an add reads Redis once more. With `keepLastIfActive` BullMQ may make the job later, so those carriers are finished only if it does.

**Test.** `test/cases/adapters/dropped-duplicates-fill-root.py`.
