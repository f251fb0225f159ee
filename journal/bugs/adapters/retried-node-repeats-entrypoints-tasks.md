# A retried node repeats the writes of the tasks of an entrypoint that it invokes

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters. A wrapped node with a retry policy invoked an entrypoint of the functional API, whose wrapped task ordered tea. The entrypoint ended, and then the node failed once. The retry ordered the tea again under another key, in both languages. With a `StateGraph` as the subgraph there is one order. The guide promises that in a retried subgraph's new beginning a node's equal writes get their first answers.

**Cause.** By a reading of the code, a new beginning finds its tasks' first ids in the snapshots of the first slot, with `first_ids` and `firstIds`. A snapshot lists the entrypoint, but not the tasks that it has called. So those are named by their position in the retry, while they were named by their ids in the first attempt.

The SDKs of 0.6.0 and of 2bf4fa94 order twice too.

**Test.** [The case](../../../test/cases/adapters/retried-node-repeats-entrypoints-tasks.py).
