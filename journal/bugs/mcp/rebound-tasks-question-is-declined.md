# The gateway declined a rebound carrier's question

Status: open.

Found by a tester of the connectors. A task waited for a confirmation, its carrier was rebound, and the first root was revoked. The server heard `cancel`, and the agent's later `accept` was called committed.

**Cause.** The resolver took the fence of the permit's root for the end of the carrier. It has no token with which to ask about the carrier.

**An attempt, which was undone.** A listed permit had a field `mayGoOn` if only a seal waited for it, or if its carrier had an unfenced root. The resolver then declined nothing. The sink derived the field from what it already stored. That mended this case, but the decline had been the only bound on a task's wait for an answer:

- A rebound agent that finished, or whose new root was suspended, [held its first root's revoke without end](finished-rebound-carrier-holds-revoke.md).
- Unanswered tasks held their seals, and [a live root filled up](abandoned-tasks-fill-root.md).

The wrong guess was that a carrier with a live root will answer. A next attempt needs a bound on the wait, and must pass both of those cases. No release had the field.

**Test.** test/cases/connectors/rebound-tasks-question-is-declined.py, which is expected to fail.
