# A stopped agent with a checkpointer of its own got a new carrier in a retry

Status: fixed.

Found by the fixer of the adapters, who ran the cases of [the slots](../../slots-for-subgraphs.md) with `checkpointer: true`. In both languages the agent ordered after its stop was acknowledged.

**Cause.** Such a graph is named by LangGraph's own namespace, so that it has one carrier for all its turns. A retry with another input began it anew, under the next number.

**Fix.** Its names have the number of its first slot.

A resumption also found these graphs by their order, so one that skipped or reordered them gave them each other's checkpoints and new carriers. Their checkpoints now record an owner too.
A later turn has another tool call, and may have another delegate's name, so an owner counts only for the task that wrote it. Between turns the order still finds an agent's memory, as in plain LangGraph.

**Cost.** Such a graph reads its node's stored slots at its start.

**Test.** `test/cases/adapters/agent-with-memory-escapes-stop.py` and `agents-with-memory-go-by-order.py`.
