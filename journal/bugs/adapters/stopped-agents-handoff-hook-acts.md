# A stopped agent's hand-off hook wrote under the next agent's carrier

Status: fixed.

Found by a second tester of the adapters. The write landed after the stop was acknowledged.

**Cause.** The adapter's own listener ran first, and made the next agent the active one.

**Fix.** An agent emits `agent_handoff` under its own work.

**Cost.** None.

**Test.** `test/cases/adapters/stopped-agents-handoff-hook-acts.py`.
