# A read that started a job was taken for a poll

Status: fixed.

**Found by** a tester of the proxy, at an API whose `GET` starts a report and names its own URL. A second root's request was `committed` at once,
and its revoke was acknowledged while the report ran.

**Cause.** The proxy remembered status paths for all roots and for good, and assumed that some permit still held the job.

**Fix.** A read is a poll only if the sink lists an open permit for that job, under the same root, upstream and tenant, and the answer names no other job.

The memory of paths stays, for the opposite use. A poll's 202 often names no job, and the job's permit may close just before the list is made.
Such a read is now followed at the remembered path. Without that it would wait for a person.

**Cost.** Each poll that gets a 202 lists the root's permits, unless reads are declared to have no effects. A rebound carrier's polls are each followed as a job.

This left a race with the last poll. [A later fix](read-starts-job-unseen.md) follows every 202.

**Test.** `TestAReadThatStartsAJobIsNoPollOfAnEarlierOne` in guard/httpguard.
