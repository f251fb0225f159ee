# A stop missed a job because a sibling had one at the same URL

Status: fixed.

**Found by** a tester of the proxy. The stopped carrier's work landed 5.9 s after the acknowledgement.

**Cause.** A read counted as a poll if any carrier of its root had a permit for that URL. A stop of one carrier does not wait for a sibling's permit.

**Fix.** [Every 202 is followed](read-starts-job-unseen.md).

**Test.** [The case](../../../test/cases/proxy/stop-misses-job-taken-for-poll.py), and `TestWhatStartsAJob`.
