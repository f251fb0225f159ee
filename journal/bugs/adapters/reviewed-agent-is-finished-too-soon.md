# An agent that other middleware sent back to its model was already finished

Status: fixed.

Found by a tester of the clients. A seal took its carrier, and it got `REVOKED` under a live root.

**Cause.** The adapter's middleware came last, so its `after_agent` ran first.

**Fix.** The finish has [moved to a first middleware](stopped-agents-middleware-acts-as-its-caller.md).

**Cost.** None.

**Test.** `test/cases/adapters/reviewed-agent-is-finished-too-soon.py`.
