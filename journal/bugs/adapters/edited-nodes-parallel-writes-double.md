# An edited node's parallel writes repeat an equal write

Status: fixed.

**Found by** a tester of the adapters, in Python and TypeScript. A node ordered milk and tea side by side, and waited. An edit put bread before them, and the API got tea twice. The guide says that after an edit a node's equal writes get their first answers.

**Cause.** `Places.search` tries a write's own place first, and stops at a free one. Tea's new place, the third, is free. Sequential writes are safe only because bread has filled that place before tea is sent.

The SDKs of 0.6.0 and of 362edbf0 repeat both writes.

**Fix.** An edited step's writes go in turn, like a retried agent's, until one is new at its own place. Every write of the earlier attempt has then been matched.

**Cost.** Until then its parallel writes wait for each other's answers. The same holds in a subgraph that has begun anew, and in an edited node's jobs.

**Test.** [The case](../../../test/cases/adapters/edited-nodes-parallel-writes-double.py).
