# A stopped agent got a new carrier when its ToolNode was retried

Status: fixed.

Found by a second tester of the adapters. In both languages the agent ordered after its stop was acknowledged.

**Cause.** A task numbered its graphs as they arrived, and parallel tool calls race.

**Fix.** If a task's ToolNodes have several calls, each call numbers its own graphs, under its place among the calls. A call's id would not do, since a retried node may ask its model again.
The first version read the call from the metadata in JavaScript, and failed: an agent replaces that metadata.

**Cost.** The adapter wraps one more method, of `ToolNode`. The graphs of such calls have new names.

**Test.** `test/cases/adapters/stopped-agent-swaps-carrier-in-toolnode.py`.
