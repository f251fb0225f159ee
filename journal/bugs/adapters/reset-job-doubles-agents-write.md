# A BullMQ job that is retried with `resetAttemptsStarted` doubles its agent's write

Status: fixed in part.

**Found by** a tester of the BullMQ adapter. A job's model failed after an order of tea. The job was retried with `job.retry("failed", { resetAttemptsStarted: true })`, and the model now asked for milk and tea at once. The job failed with `KEY_REUSED`, but the API had got tea twice. Without the reset it got tea once.
docs/guides/queues.md promises that a retried agent's writes are sent one at a time, and that a retry repeats no effect.

**Cause.** `fencedProcessor` in sdk/adapters/src/bullmq.ts now takes only `attemptsStarted > 1` for a retry. The fix for rate-limited jobs dropped the tests of `attemptsMade` and `stalledCounter`.

The SDK of 0.6.0 doubles the write in every retry of an agent.

**Fix.** Any trace of an earlier attempt makes a job a retry: one of the three counts, or a stored stack trace, which outlasts a reset of both counts of attempts.

**What stays open.** If both counts are reset on a job that has no stack trace, BullMQ keeps no sign of the earlier attempt. The adapter would have to store its own, which was not tried. test/cases/adapters/traceless-retry-doubles-agents-write.py shows it.

**Test.** [The case](../../../test/cases/adapters/reset-job-doubles-agents-write.py).
