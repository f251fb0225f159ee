# A parent's stopped duplicate of a unique job swallows its next insert

Status: fixed.

**Found by** a tester of the connectors, who read the River guard's code, and separately by a tester of the clients. Three agents inserted a unique job. The first agent was stopped, and so was the carrier of the second agent's duplicate. The second agent inserted the job again with another key, and that insert succeeded. Once the third agent had been stopped too, the job was cancelled, although the second agent and its new carrier were live.

**Cause.** `addHeir` kept one carrier of each parent, whether or not that carrier had ended. A live job's row lost such an insert in the same way.

Release 0.6.0 keeps no heirs, and loses the job at the first stop.

**Fix.** `addHeir` asks the cluster about the parent's latest carrier in the row, and adds the new one if that has ended. The job's own parent now leaves an heir in the same way, so `checkStandIn` needs no exception for it, and [that parent is no longer told to cancel other parents' job](advised-cancel-loses-heirs-job.md).

**Cost.** A parent's repeated duplicate with a new carrier makes one more call to the cluster.

**Test.** `TestAParentWhoseDuplicateWasStoppedLeavesOneMoreHeir` and [the case](../../../test/cases/connectors/stopped-heir-swallows-parents-insert.py).
