# A retried subgraph repeats a write that has a key of its own

Status: fixed.

**Found by** a tester of the adapters, in Python and TypeScript. A subgraph made an order's number in one node, ordered with that number as its `key` in the next, and failed in the third. The retry began anew, made another number and ordered again. The guide says that a subgraph which failed after a write resumes, and recommends an order's number as a key.

**Cause.** `Task.new_step` counts only a node's derived keys as an action, on the view that a new beginning has its own keys again. That is false for a key that comes from the subgraph's checkpointed state. A call through `use` is passed over by the same line.

The SDKs of 0.6.0 have it too, but those of 362edbf0 order once.

**Fix.** Every write counts as an action, whatever its key, and so does a call through `use`.

**Cost.** Such a subgraph now keeps its finished nodes' answers in a retry, also a bad one, and also if its call through `use` only read.

**Test.** [The case](../../../test/cases/adapters/retried-subgraph-forgets-write-with-own-key.py).
