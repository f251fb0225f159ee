# A late retry of a service's resume ended a newer suspension

Status: fixed.

**Found by** a tester of keys and access, from a documented limit. After 1,024 other changes, the retry succeeded and the suspended service committed again.

**Cause.** The digests of requests were in the control group's state, which every entry carries whole, so only the last 1,024 were kept.

**Fix.** From version 7 they go to the table of recorded events, [as other changes do](../operating/paused-edge-undoes-later-change.md). The digests that the state already has are still read.

**Cost.** About 35 bytes for each request, kept for good.

**Test.** The case `access/late-resume-ends-newer-suspension`.
