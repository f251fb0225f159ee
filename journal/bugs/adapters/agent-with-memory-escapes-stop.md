# A stopped agent with a checkpointer of its own got a new carrier in a retry

Status: fixed in part.

Found by the fixer of the adapters, who ran the cases of [the slots](../../slots-for-subgraphs.md) with `checkpointer: true`. In both languages the agent ordered after its stop was acknowledged.

**Cause.** Such a graph is named by LangGraph's own namespace, so that it has one carrier for all its turns. A retry with another input began it anew, under the next number.

**Fix.** Its names have the number of its first slot.

**Cost.** None.

**Open.** A resumption still finds these graphs by their order, as plain LangGraph and 0.6.0 do. If it skips or reorders them, they get each other's checkpoints and new carriers, which a stop does not cover.
Owners in their checkpoints were considered and not built. A later turn has another tool call, and may have another delegate's name, so the agent would lose its memory.

**Test.** `test/cases/adapters/agent-with-memory-escapes-stop.py`. `agents-with-memory-go-by-order.py` shows what is open.
