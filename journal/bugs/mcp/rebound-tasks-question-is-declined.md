# The gateway declined a rebound carrier's question

Status: fixed in part.

Found by a tester of the connectors. A task waited for a confirmation, its carrier was rebound, and the first root was revoked. The server heard `cancel`, and the agent's later `accept` was called committed.

**Cause.** The resolver took the fence of the permit's root for the end of the carrier. It has no token with which to ask about the carrier.

**An attempt, which was undone.** A listed permit had a field `mayGoOn` if only a seal waited for it, or if its carrier had an unfenced root. The resolver then declined nothing. The sink derived the field from what it already stored. That mended this case, but the decline had been the only bound on a task's wait for an answer:

- A rebound agent that finished, or whose new root was suspended, [held its first root's revoke without end](finished-rebound-carrier-holds-revoke.md).
- Unanswered tasks held their seals, and [a live root filled up](abandoned-tasks-fill-root.md).

The wrong guess was that a carrier with a live root will answer. A next attempt needs a bound on the wait, and must pass both of those cases. No release had the field.

**Fix.** The gateway keeps the token of each task that it begins, and asks the authority about that carrier (`standing` in `CheckCarrier`).
It leaves the question while the carrier is rebound and has not finished, been stopped or been suspended, and for at most three quarters of `--timeout`, as it does for a call's question.

**Cost.** The first root's revoke waits so long. `CheckCarrier` takes a narrowed token, and has a new field. Nothing new is stored.

**Still open.** A gateway that did not begin the task has no token, and declines. So does one that gets no answer from the authority in 2 s.

**Test.** test/cases/connectors/rebound-tasks-question-is-declined.py. What is open has other-gateway-declines-rebound-tasks-question.py.
