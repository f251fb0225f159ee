# The sweeper cancels a rebound Temporal activity, through its workflow

Status: fixed. See [steps move with their parent](../../steps-move-with-their-parent.md).

**Found by** the tester of workflows. It is open.

**How it shows.** An activity with heartbeats is rebound, its workflow is not, and the first root is revoked. The certificate
says `rebound`, but the activity's context is cancelled and its effect never happens. No effect is doubled or let through.

**Cause.** The sweeper cancels the workflow, and Temporal passes that to its activities. Only children are shielded.

**Attempt.** A Go prototype dropped the sweeper's cancellation in `activityTap`, as `childTap` does. The script still showed
the bug, and why was not traced. The workflow would also have to stay open until its activities end.
But the sweeper judges only workflows, so nothing would then cancel the activities that were not
rebound. It needs a check of each activity's own carrier, a version mark, and retries that need no live workflow.

**Test.** `test/cases/mcp-temporal/temporal-rebound-activity-is-cancelled.py`.
