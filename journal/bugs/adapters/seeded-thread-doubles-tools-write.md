# A wrapped ToolNode's retry repeats its write in a thread that began with an edit

Status: fixed.

**Found by** a tester of the adapters, in Python and TypeScript. A new thread got its messages from `update_state`, and was invoked with no input. Its wrapped `ToolNode` ordered, failed, was retried, and ordered again. The guide says that each tool call of a wrapped `ToolNode` has keys of its own, which survive a retry.

**Cause.** An edit of an empty thread has no mark to copy, so the adapter takes its checkpoint for one of 0.6.0 and puts the waiting task in `old_tasks`. Its writes then use the run's counter, which goes on in a retry. By the code, a thread that began outside any run has no mark either.

The SDKs of 362edbf0 order once. The case does not run on those of 0.6.0.

**Fix.** The SDKs of 0.6.0 could not wrap a `ToolNode`, so a wrapped one has no old keys to keep. It now has its own steps, with or without a mark. A waiting node without a wrapper behaves as in 0.6.0.

**Cost.** A tool that wrote and then waited on 0.6.0 writes again if its node is wrapped before the resumption.

**Test.** [The case](../../../test/cases/adapters/seeded-thread-doubles-tools-write.py).
