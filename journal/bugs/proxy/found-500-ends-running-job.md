# A finding with the status 500 ended the permit of a running job

Status: fixed.

**Found by** a tester of the proxy's fixes. A handler queued a job and then failed. The revoke was acknowledged while the job ran. Release 0.6.0 kept it pending.

**Cause.** [The new rule for findings](finding-ends-running-job.md) listed the statuses that may hide a job, and took every other status for a refusal.

**Fix.** A status that would leave a permit open on arrival rules no job out, whatever the error's body says.

**Cost.** Such a finding needs `noJob` or `jobUrl`, unless its body names the job.

**Test.** [The case](../../../test/cases/proxy/found-500-ends-running-job.py), and `TestAFindingEndsAPermitOnlyIfNoJobCanRun`.
