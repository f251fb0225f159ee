# A conditional edge that is wrapped like a node shares its node's keys

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters. A node made one write, and its conditional edge, which was also wrapped in `fenced_node`, made another. The second got `KEY_REUSED`, and the run failed. Both languages do this. In Python, a node that called one wrapped function twice lost the second, equal write with no error. The guide says that a write's key comes from its place among the writes to the service.

**Cause.** `node_step` makes a new step with the task's own names at each call, so every wrapper in one task counts its writes from 1. Only an edge without a wrapper has a step of its own.

The SDKs of 0.6.0 have it too.

**Fix.** Within one attempt at a task, a wrapped function numbers its writes after those of the last wrapped function that has returned. Writes to different services keep the keys that they had in 0.6.0.

**Cost.** An equal write by a second wrapped function is now a second effect, where it got the first one's answer.

**At that time:** A function that is called again gets the same keys, as does another closure with the same code. Such a call looks just like a retry by a decorator around the wrapper, whose writes new keys would silently repeat.

**Test.** [The case](../../../test/cases/adapters/wrapped-router-shares-its-nodes-keys.py). `wrapped-function-called-twice-skips-write.py` shows what is open.
