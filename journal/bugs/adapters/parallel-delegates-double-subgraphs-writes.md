# Subgraphs in parallel named delegates repeat their writes at a retry or a resumption

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** Silent double writes, in the guide's own pattern.

**Promise.** Each intended write goes out once. "A subgraph that should have its own carrier is invoked inside delegate, in such a node", whose keys survive a retry and a resumption (agents.md).

**Trigger.** `Promise.all` or `asyncio.gather` of named delegates that each invoke a graph, and then a retry of the node. No delay is injected.

**Seen.** In every run on 09e4ef39, and the control passes. It is a race, which the script gives ten chances. With an interrupt, no fault and four subgraphs with `checkpointer: false`, JavaScript doubled 88 of 120 writes.

**SDKs of 879eaaa3.** They have it too.

**Cause.** Graphs are numbered by arrival in their task, whatever delegate they are in, and each delegate first awaits its spawn. It is the cause of named-delegate-does-not-keep-agent-stopped, which is deterministic.

**Fix.** Each delegate counts its own graphs. See the account of the [slots](../../slots-for-subgraphs.md).

**Cost.** That account lists it.

**Test.** `test/cases/adapters/parallel-delegates-double-subgraphs-writes.py`.
