# A LangGraph agent that was killed and resumed repeated a write

Status: fixed.

Found by a tester of the adapters. The model made one tool call, and the API got two orders.

**Cause.** By default a checkpoint is saved while the next step runs. The resumed graph made it again with another id.

**Fix.** Inside a run or a job, a graph with a checkpointer has the durability `sync`. See [the account](../../what-survives-a-retry.md).

**Cost.** Each step waits for its checkpoint, even if the caller has asked for another durability.

**Test.** `test/cases/adapters/graph-resumed-after-kill-doubles-write.py`.
