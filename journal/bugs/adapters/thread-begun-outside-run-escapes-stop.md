# A stopped delegate acts under a new carrier in a thread that began outside a run

Status: fixed.

**Found by** a tester of the adapters, in Python. A thread ran up to its approval outside any run, and a run resumed it. An operator stopped the delegate of a tool in its wrapped `ToolNode`. The node's retry gave the delegate a second carrier, and the API got its order. The guide says that a wrapped node's keys survive a retry, and that an agent keeps its carrier in one. A thread that begins with `update_state` does the same.

**Cause.** A checkpoint that is saved outside a run has no mark, so the adapter takes it for one of 0.6.0. Its waiting task then uses the run's counter for names, which goes on in a retry.

The SDKs of 362edbf0 keep the delegate stopped. Those of 0.6.0 were not tried.

**Fix.** A wrapped node [has its own steps, with or without a mark](seeded-thread-doubles-tools-write.md).

**Test.** [The case](../../../test/cases/adapters/thread-begun-outside-run-escapes-stop.py).
