# A finding overtook a healthy proxy's answer

Status: fixed.

**Found by** a tester of the proxy. With no fault, a revoke was acknowledged 3.5 s before a job ended, and a retry got an empty 200 in place of the first answer.

**Cause.** A holder counted as quiet after 0.4 s, though its first heartbeat is due only after 0.6 s. The finding could not show the job's header, and the proxy made up a 200 for a finding without a status.

**Fix.** [Such a finding ends no permit](finding-ends-running-job.md), whenever it comes, so the sink need not compare it with the holder's report. A holder is quiet after 0.7 s. A finding without a status leaves a retry with 424.

**Cost.** A revoke waits 0.3 s longer for a dead proxy's permit.

**Test.** [The case](../../../test/cases/proxy/finding-overtakes-healthy-answer.py), and `TestAFoundAnswerIsReplayedOnlyIfItIsExact`.
