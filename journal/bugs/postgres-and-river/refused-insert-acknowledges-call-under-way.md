# A refused follow-up let a revoke be acknowledged while a call was under way

Status: fixed.

Found by a tester of the changes to the River connector and pgguard, before their release. A worker called its upstream and inserted a follow-up in one `errgroup`. A revoke refused the insert, and was acknowledged. The upstream then finished the abandoned call.

**Cause.** The guard marked the insert's error `Finished`, which speaks for all of the worker's calls.

**Fix.** The guard marks no error so.

**Cost.** [The bug that the change was for](follow-up-insert-holds-revoke.md) is open again, and its entry has the whole attempt.

**Test.** test/cases/connectors/refused-insert-acknowledges-call-under-way.py.
