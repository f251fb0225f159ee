# The subgraphs of parallel tool calls swapped their keys in a retry

Status: fixed.

Found by a second tester of the adapters. One order was doubled, and the other got `KEY_REUSED`.

**Cause.** A task numbered its graphs as they arrived.

**Fix.** It has [the fix of the stopped agent](stopped-agent-swaps-carrier-in-toolnode.md).

**Cost.** None.

**Test.** `test/cases/adapters/toolnodes-subgraphs-swap-keys.py`.
