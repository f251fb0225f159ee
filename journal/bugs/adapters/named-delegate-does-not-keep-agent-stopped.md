# A stopped agent in a named delegate gets a new carrier when its node is retried

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** A stopped agent acts.

**Promise.** A stopped agent stays stopped. "If a resumed run may skip or reorder calls of one agent, put each in a delegate with a name of its own", and an agent "keeps [its carrier] if that tool or node is retried" (agents.md).

**Trigger.** A node runs two agents, each in a named delegate. The second is stopped, and the node's retry policy retries on that REVOKED. The retry skips the first, which has answered, as the guide says to.

**Seen.** In every run on 09e4ef39, and the control passes. In both languages the stopped agent gets a second carrier, and orders after its acknowledged stop.

**SDKs of 879eaaa3.** They have it too. The parent of 8cbbb217 makes no order, but its run says done, so that looks like an accident.

**Cause.** An agent's name, and a subgraph's keys, have the graph's number among all those of its task (`name_graph`, `startGraph`), whatever delegate it is in. Count by the calling work. That would also mend hooks-second-graph-skips-write and agent-v1-swaps-its-subgraphs-keys.

**Fix.** Each delegate counts its own graphs, and finds its checkpoints and names through [slots](../../slots-for-subgraphs.md).

**Cost.** The account of the slots lists it.

**Test.** `test/cases/adapters/named-delegate-does-not-keep-agent-stopped.py`. `resumed-delegates-swap-subgraphs.py` resumes in a new process, and across the upgrade.
