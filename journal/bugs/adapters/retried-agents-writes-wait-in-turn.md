# A retried agent's parallel writes timed out while they waited for each other

Status: fixed.

A tester of the fixes to the adapters suspected it by reading, as a regression from 0.6.0. The API got one of twelve orders.

**Cause.** In a job's retry, an agent sent all its writes one at a time, so that none could pass an earlier one's `KEY_REUSED`.

**Fix.** Once a write has been settled and was no replay, the earlier attempt's writes to that service lie behind, and later ones no longer wait for each other.

**Cost.** The replays and the first new write still go one at a time.

**Test.** `test/cases/adapters/retried-agents-writes-wait-in-turn.py`. `test_jobs.py` shows it in Python.
