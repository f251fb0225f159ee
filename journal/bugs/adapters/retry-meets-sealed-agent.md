# A retried job failed for good because its finished agent was sealed

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

It was a known issue, which a tester of the adapters reproduced. The job failed with attempts left, and made no order.

**Cause.** A job's agents and delegates were marked finished at once, although the job could run again.

**Fix.** They are marked when the job succeeds. [Successors](../../a-retry-meets-a-sealed-agent.md) had been built earlier, and let an agent escape its stop.

**At that time:** A job holds back only its last 300, so that it cannot fill its root. And a run's agents are still marked at their final answer, as the guide promises, so a retried run can meet a sealed one. `retried-run-meets-sealed-delegate.py` shows that.

**Cost.** Running jobs take more room in their root, and a job that fails for good keeps its children's places too.

**Test.** `test/cases/adapters/retry-meets-sealed-agent.py`.
