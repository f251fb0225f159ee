# Under createAgent's version v1, parallel sub-agents change carriers at a resumption

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** Double write, with no fault.

**Promise.** Each intended write goes out once, under its own agent's carrier.

**Trigger.** `createAgent({ version: "v1" })` runs a turn's calls in one task. Two start sub-agents, and in the other order after a resumption. Their tool calls keep their ids.

**Seen.** In every run on 09e4ef39, and the control passes. Both orders are made twice.

**SDKs of 879eaaa3.** They have it too.

**Cause.** 8cbbb217 patches `runTool` only on LangGraph's ToolNode. `langchain` has its own, so `Task.calls` stays empty and graphs are numbered by arrival.

**Fix.** Each of an agent's tool calls counts its own graphs. See the account of the [slots](../../slots-for-subgraphs.md).

**Cost.** That account lists it.

**Test.** `test/cases/adapters/agent-v1-swaps-its-subgraphs-keys.py`.
