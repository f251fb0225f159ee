# A retried job repeated the effects of its agent or graph

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

It was a known issue, which a tester of the adapters reproduced. Both a BullMQ job with an agent and a Celery task with a graph ordered twice.

**Cause.** Keys came from the ids of tool calls and tasks, which are new in each attempt. For the same reason a stopped sub-agent got a new carrier, which `retried-job-revives-stopped-sub-agent.py` shows on 0.6.0.

**Fix.** A graph without a checkpointer names its tasks by position. In a job, an agent that begins anew numbers its writes in order. See [the account](../../what-survives-a-retry.md).

**At that time:** A retry that gives a thread with a checkpointer an input again takes a new turn, with new keys. `retried-job-restarts-saved-thread.py` shows that.

**Failed attempt.** A job's first invocation of a thread marked the checkpoints with a digest of the job and the input. A retry that met its own mark resumed that turn, or got `INVALID` if the thread had been invoked since or waited at a breakpoint.
But the same input does not say that the job wants the same answer. [A job that polled](polling-job-gets-its-first-answer.md) never looked again, [one that streamed](retried-job-streams-nothing.md) sent an empty reply, and [one with two turns](retried-job-of-two-turns-fails.md) could not be retried. All three work on 0.6.0, so the change was undone.
Limiting it to turns that have written was not built. Such a turn's stream would still be empty, and a crash can come between a write and its mark.

**Cost.** If the model wants another write at a used place, the job fails with `KEY_REUSED`.

**Test.** `test/cases/adapters/retried-job-repeats-agent.py`.
