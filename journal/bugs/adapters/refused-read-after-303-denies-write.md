# A refusal of the read after a 303 was reported as the write's

Status: fixed.

Found by a tester of the clients. The API had the order, and the tool was told `FORBIDDEN` or `REVOKED`.

**Cause.** The SDK followed the redirect by itself, and threw whatever refusal came last.

**Fix.** Such a refusal becomes `ANSWER_UNAVAILABLE`, or `OUTCOME_UNKNOWN` if it may pass. The refusal is its cause.

**Cost.** A run learns of such a revoke only at its next call.

**Test.** `test/cases/adapters/refused-read-after-303-denies-write.py`.
