# The SDKs said that an overruled suspension went on

Status: fixed.

Found by a tester of the clients. Both raised `PENDING`, and the next effect committed.

**Cause.** They preferred a remembered `PENDING` to any later error, which is right only for a change that cannot be undone.

**Fix.** `OVERRULED` is passed on, also after an attempt with no answer.

**Cost.** None.

**Test.** `test/cases/adapters/sdk-says-ended-suspension-goes-on.py`.
