# A retried node repeats the writes of a subgraph that has `checkpointer=True`

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters. A wrapped node with a retry policy invoked a subgraph that was compiled with `checkpointer=True`. The subgraph ordered tea and ended, and then the node failed once. The retry ordered the tea again under another key, in both languages. Without `checkpointer=True` there is one order. The guide promises that in a retried subgraph's new beginning a node's equal writes get their first answers.

**Cause.** The retry gives the subgraph a new slot, in which its tasks have new ids. Other subgraphs then take the names of their first slot's tasks. For a graph with turns, `_take_slot` and `#takeSlot` skip that, so only the namespace keeps its first number, and the new ids go into the keys.

The SDKs of 0.6.0 and of 2bf4fa94 order twice too.

**Test.** [The case](../../../test/cases/adapters/retried-node-repeats-subgraph-with-memory.py).
