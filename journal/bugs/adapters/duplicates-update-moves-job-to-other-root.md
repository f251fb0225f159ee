# A revoked root's queued BullMQ job runs under the token of a dropped duplicate

Status: fixed.

**Found by** a tester of the BullMQ adapter. Runs of two roots added a job with one `jobId`, so BullMQ dropped the second. Its producer called `updateData({ urgent: true })` on the job that `add` had returned. The first root was revoked, and the revoke was acknowledged. Its queued job then ran and made its order, under the second root's carrier, which had been marked finished.
docs/guides/queues.md promises that a job has a carrier under the run that added it, and that a revoked job fails with `REVOKED`.

**Cause.** `addAll` in sdk/adapters/src/bullmq.ts calls `keepToken` with the token of its own add, also for a job that was dropped. The returned job has the stored job's id, so `updateData` overwrites that job's token.

With the SDK of 0.6.0 the update erases the token, and the job fails with `INVALID` and makes no effect. So the effect after the revoke is a regression.

**Fix.** A producer's `updateData` reads the token of the queued job, and keeps that one. It costs one more read of Redis for each update.

**Test.** [The case](../../../test/cases/adapters/duplicates-update-moves-job-to-other-root.py).
