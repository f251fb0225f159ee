# An activity that a worker of 0.5.0 began does not move with its workflow

Status: open.

Found by a tester of the connectors. The rebind succeeded without a word, and the workflow failed after the revoke.

**Cause.** Such an activity is a carrier of the kind `job`, and a rebind takes only steps along.

**What was considered.** A new carrier for the retry would repeat its effects. A rebind that names the jobs that it leaves behind is only a warning. The fix is for the authority to turn a job into a step, which is a new rule of its log, and was not built.

**Test.** test/cases/connectors/old-workers-activity-stays-behind.py, which is expected to fail.
