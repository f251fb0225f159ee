# A graph with a ToolNode skipped a write after each resumption

Status: fixed.

Found by a tester of the adapters. Two approved orders were answered, and the API got one. The wrappers did not take a `ToolNode`.

**Cause.** Its tools used the run's own count of keys, which began again in each resumption.

**Fix.** In a graph with a checkpointer, `current()` finds the running task and tool call by itself. The wrappers take a `Runnable`, which does the same without a checkpointer. Agents that such a tool starts keep their names.

**Cost.** Unwrapped nodes of graphs with a checkpointer have new keys.

**Test.** `test/cases/adapters/toolnode-resume-skips-write.py`.
