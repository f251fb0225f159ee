# The advice of KEY_REUSED loses a live agent's duplicate

Status: fixed.

**Found by** a tester of the connectors, with River. Two agents inserted a unique job, and the first was stopped. A third agent's insert failed with `KEY_REUSED`, although the job was going to pass to the second. It cancelled the job and inserted again, as the error and the guide say, and was stopped later. The second agent was live, and its job was never worked.

**Cause.** `checkStandIn` looks only at the row's present carrier, and not at its heirs. The cancellation that it advises drops them all, and the new row has none.

Release 0.6.0 loses the job at the first stop. The fix of 39b54ed9 does not reach this order.

**Fix.** `checkStandIn` accepts the duplicate if a waiting heir has not ended. No worker can be about to cancel such a job, since the last heir always gets its turn.
The parent of the stopped carrier was still refused at first, because the row kept no second carrier of that parent. [Now it does](stopped-heir-swallows-parents-insert.md).

**Cost.** If the job's carrier has ended, an insert makes one more call to the cluster for each heir, up to the first live one.

**Test.** [The case](../../../test/cases/connectors/advised-cancel-loses-heirs-job.py), and [a second one](../../../test/cases/connectors/own-parents-cancel-loses-heirs-job.py) for that parent.
