# A BullMQ job that is retried with `resetAttemptsStarted` doubles its agent's write

Status: fixed.

**Found by** a tester of the BullMQ adapter. A job's model failed after an order of tea. The job was retried with `job.retry("failed", { resetAttemptsStarted: true })`, and the model now asked for milk and tea at once. The job failed with `KEY_REUSED`, but the API had got tea twice. Without the reset it got tea once.
docs/guides/queues.md promises that a retried agent's writes are sent one at a time, and that a retry repeats no effect.

**Cause.** `fencedProcessor` in sdk/adapters/src/bullmq.ts now takes only `attemptsStarted > 1` for a retry. The fix for rate-limited jobs dropped the tests of `attemptsMade` and `stalledCounter`.

The SDK of 0.6.0 doubles the write in every retry of an agent.

**Fix.** The adapters no longer ask whether an attempt is a retry. An agent in a job always sends its writes one at a time, until one is new.

**Failed attempt.** The first fix took any count or stack trace for a retry. But a job can be reset without a trace, and a job that its parent adds again has none.

**Cost.** In a first attempt too, an agent's other writes wait for the answer to its first write to each service, while their timeouts run. This was not measured.

**Test.** [The case](../../../test/cases/adapters/reset-job-doubles-agents-write.py), and `traceless-retry-doubles-agents-write.py`.
