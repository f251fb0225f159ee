# A retried job repeated the effects of its agent or graph

Status: fixed in part.

It was a known issue, which a tester of the adapters reproduced. Both a BullMQ job with an agent and a Celery task with a graph ordered twice.

**Cause.** Keys came from the ids of tool calls and tasks, which are new in each attempt. For the same reason a stopped sub-agent got a new carrier, which `retried-job-revives-stopped-sub-agent.py` shows on 0.6.0.

**Fix.** A graph without a checkpointer names its tasks by position. In a job, an agent that begins anew numbers its writes in order. See [the account](../../what-survives-a-retry.md).

**Open.** A retry that gives a thread with a checkpointer its input again takes a new turn, with new keys. `retried-job-restarts-saved-thread.py` shows that.
Two fixes were designed and not built. Resuming in place of the new turn would drop the input of a job that has saved its progress. Names by position would need a mark in each checkpoint, and would not cover the thread's agents.

**Cost.** If the model wants another write at a used place, the job fails with `KEY_REUSED`.

**Test.** `test/cases/adapters/retried-job-repeats-agent.py`.
