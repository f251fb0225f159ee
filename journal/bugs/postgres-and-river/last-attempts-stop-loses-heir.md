# A stop in a unique job's last attempt loses the live duplicate

Status: fixed.

**Found by** a tester of the connectors, with River. A unique job of a kind outside `OnlyAct` had one attempt. Its parent was stopped before its `Act`, its insert of a follow-up was refused, and it returned `Finished`, as the guide says. River discarded it, and a live sibling's duplicate was never worked. The guide says that a job whose carrier is stopped before it has acted passes to the next parent.

**Cause.** `orHeir` acts only on a verdict that cancels the job. Here the verdict is a plain error with the reason `REVOKED`, which spends the attempt.

Release 0.6.0 has no heirs, and loses the duplicate too. The fix of 39b54ed9 does not reach this case.

**Fix.** If the last attempt fails with `REVOKED`, the job's own carrier is revoked and an heir waits, the job is snoozed. Its next delivery goes the way of any retry: it reads the receipts, and passes the job on only if it has not acted.

**Test.** [The case](../../../test/cases/connectors/last-attempts-stop-loses-heir.py).
