# The gateway declined a rebound carrier's question

Status: fixed.

Found by a tester of the connectors. A task waited for a confirmation, its carrier was rebound, and the first root was revoked. The server heard `cancel`, and the agent's later `accept` was called committed.

**Cause.** The resolver took the fence of the permit's root for the end of the carrier. It has no token with which to ask about the carrier.

**Fix.** A listed permit has `mayGoOn` if only a seal waits for it, or if its carrier has an unfenced root. The resolver then declines nothing. The sink derives the field from what it already stores, and an older node leaves it false.

**Cost.** The revoke waits until the rebound agent answers, or loses its last root.

**Test.** test/cases/connectors/rebound-tasks-question-is-declined.py.
