# A found 202's body ended a job that still ran

Status: fixed.

**Found by** a tester of the proxy's fixes. The body described the resource, whose own status was `succeeded`. The revoke was acknowledged, as in release 0.6.0.

**Cause.** `followFound` believed a final status in a found 202's body, which the proxy never does for a 202 that arrives.

**Fix.** That shortcut is removed. The job is polled, and the permit stays open if the finding does not name the job.

**Cost.** A resolver that put the job's present status in that body must give `jobUrl` or `noJob`.

**Test.** [The case](../../../test/cases/proxy/found-202s-body-ends-headers-job.py), and `TestAFindingEndsAPermitOnlyIfNoJobCanRun`.
