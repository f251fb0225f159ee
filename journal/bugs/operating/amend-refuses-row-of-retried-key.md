# `permit amend` refused the row of a key that had been retried

Status: fixed.

**Found by** a tester of the operator's tools. After a 429 and a retry that ended as unknown, the row "may mean the key update-1 or update-1".

**Cause.** The check for ambiguity counted attempts, where it meant keys.

**Fix.** It compares keys. A row with an earlier attempt's outcome means that attempt, so it does not amend the later one.

**Cost.** None.

**Test.** `TestARowOfARetriedKeyMeansItsOwnAttempt` and `test/cases/archive/amend-refuses-row-of-retried-key.py`.
