# A rebound agent with a checkpointer ended with its revoked run

Status: fixed.

Found by a second tester of the adapters. In TypeScript it got `REVOKED` before its next order.

**Cause.** Finding the running task made a step of the agent's caller, which threw since that caller had ended.

**Fix.** Finding a task checks nothing. The wrappers of nodes, hooks and tools check the carrier that they run under.

**Cost.** None.

**Test.** `test/cases/adapters/rebound-graph-agent-ends-with-its-run.py`.
