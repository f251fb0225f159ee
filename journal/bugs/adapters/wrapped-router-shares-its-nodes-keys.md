# A conditional edge that is wrapped like a node shares its node's keys

Status: open.

**Found by** a tester of the adapters. A node made one write, and its conditional edge, which was also wrapped in `fenced_node`, made another. The second got `KEY_REUSED`, and the run failed. Both languages do this. In Python, a node that called one wrapped function twice lost the second, equal write with no error. The guide says that a write's key comes from its place among the writes to the service.

**Cause.** `node_step` makes a new step with the task's own names at each call, so every wrapper in one task counts its writes from 1. Only an edge without a wrapper has a step of its own.

The SDKs of 0.6.0 have it too.

**Test.** [The case](../../../test/cases/adapters/wrapped-router-shares-its-nodes-keys.py).
