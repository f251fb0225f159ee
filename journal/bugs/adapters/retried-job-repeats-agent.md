# A retried job repeated the effects of its agent or graph

Status: fixed in part.

It was a known issue, which a tester of the adapters reproduced. Both a BullMQ job with an agent and a Celery task with a graph ordered twice.

**Cause.** Keys came from the ids of tool calls and tasks, which are new in each attempt. For the same reason a stopped sub-agent got a new carrier, which `retried-job-revives-stopped-sub-agent.py` shows on 0.6.0.

**Fix.** A graph without a checkpointer names its tasks by position. In a job, an agent that begins anew numbers its writes in order. See [the account](../../what-survives-a-retry.md).

A retry that gave a thread with a checkpointer its input again took a new turn, with new keys. A job's first invocation of a thread now marks the checkpoints with a digest of the job and the input, and a retry that meets its own mark resumes that turn.
If the thread has been invoked since, a resumption could answer the wrong question, and at a breakpoint it would pass for an approval. Those calls get `INVALID`. `retried-job-restarts-saved-thread.py` shows the resumption, and `retried-job-passes-breakpoint.py` the refusals.

**Open.** A retry with another input still takes a new turn, since it looks like a job that has saved its progress. So does one that comes after another job's turn. `retry-with-other-input-takes-new-turn.py` shows the first.

**Cost.** If the model wants another write at a used place, the job fails with `KEY_REUSED`. A resumed turn keeps its saved answers, also a bad one. A job that has invoked a graph with a checkpointer waits in its worker through a suspension.

**Test.** `test/cases/adapters/retried-job-repeats-agent.py`.
