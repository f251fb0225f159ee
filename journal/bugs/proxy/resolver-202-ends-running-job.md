# A resolver's `committed` ended a job that was still running

Status: fixed.

**Found by** a tester of the proxy. The 202 was lost, and a resolver like the example's found it, since its handler had returned. The revoke was acknowledged while the job ran.

**Cause.** A found answer was kept for replays, and never judged as an answer that arrives is.

**Fix.** At a service that follows jobs, a found 202, or a found write with a job's fields, ends only with a final status: in that answer, or at the job's URL.
The same goes for a job that the holder saw and could not follow.

**Cost.** A finding has no headers. If a header names the job, a found 202 waits for a person unless its body has a final status.

A finding with no answer, or at a service whose jobs are named by a header, was [fixed later](finding-ends-running-job.md).

**Test.** `TestAnAnswerThatTheResolverFindsStillStartsItsJob` in guard/httpguard.
