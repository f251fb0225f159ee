# Withdrawing the job flags let a resolver end a running job

Status: fixed.

**Found by** a tester of changes to settings. After `service set --replace`, a revoke was acknowledged 25 s before a recorded job ended.

**Cause.** Without the flags, the proxy gave the job's permit to the resolver, and skipped every check for a job.

**Fix.** A permit with a recorded job never goes to the resolver. Any other permit that was admitted under the flags [needs a denial or a void](finding-ends-running-job.md).

**Cost.** Such permits wait until the owner gives the flags again or settles them. Keeping the withdrawn flags would have needed a history of them in the control group.

**Test.** [The case](../../../test/cases/leads/replaced-settings-end-running-job.py), and `TestAFindingEndsAPermitOnlyIfNoJobCanRun`.
