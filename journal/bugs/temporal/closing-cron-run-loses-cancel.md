# A cron workflow or one with a retry policy drops an accepted request to cancel, and acts after the resume

Status: fixed, by [starting such a child in its own task](../../a-detached-child-starts-in-its-task.md). The rest of this entry is from before that.

**Found by** a tester of the connectors, with Temporal. A run of a cron workflow completed while a suspension held back the start of a child with the policy `ABANDON`. An operator cancelled the workflow during that task, and Temporal accepted the request. The next cron run knew nothing of it, made its payment after the resume, and the schedule went on. A run that failed under a retry policy did the same: its second attempt paid and completed. Go and TypeScript both do this. Without the suspension the workflow ends as cancelled and pays nothing. The guide says that a suspension only delays work, and that a request to cancel in that moment ends a run that would have continued. The case pauses the worker for a moment to place the request.

**Cause.** The run closes one workflow task after its code has returned, and the request reaches that later task. [The fix for a run that continues as new](closing-run-loses-cancel.md) replaces only that command, in `ExecuteWorkflow` and in `Closing.pass`. A completion or a failure is kept, but Temporal starts a further run after those too if the workflow has a cron schedule or a retry policy.

It is new since 0.6.0, whose workers end all four workflows as cancelled. It is older than that fix.

**No fix was tried.** This mechanism is past its third fix, so it needs a new design and not another patch.

**Test.** [The case](../../../test/cases/connectors/closing-cron-run-loses-cancel.py).
