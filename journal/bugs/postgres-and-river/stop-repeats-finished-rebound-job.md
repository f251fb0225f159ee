# A rebound unique job that has completed runs again once its carrier is stopped

Status: fixed, by [refusing unique jobs](../../river-jobs-are-unique-by-key.md). The rest of this entry is from before that.

**Found by** a tester of the connectors, with River. An agent was rebound together with its unique job, the first root was revoked, and the job completed. The job's carrier was stopped afterwards, and the agent inserted the job again. That insert made a second row, and both rows acted under the new root. Without the rebind the completed row stands for the insert, although its carrier has been stopped. The River guide says that a unique job is unique within its root, and that a job which was rebound together with its parent still counts for that parent's inserts.

**Cause.** `holds` counts only a carrier that has not ended. That is right for a queued job, but a completed one has acted already. `checkStandIn` makes that exception for a row that is finalized, and `holds` does not.

Release 0.6.0 has it too, since it counts no rebound job.

**No fix was tried.** This mechanism is past its third fix, so it needs a new design and not another patch.

**Test.** [The case](../../../test/cases/connectors/stop-repeats-finished-rebound-job.py).
