# A running job was `committed` at one 400

Status: fixed.

Found by a tester of the proxy's fixes. A job whose answer had only an id said `running` 16 times, and then its API throttled with 400. The revoke was acknowledged while it ran.

**Cause.** [An answer with no status](job-with-no-status-yet.md) may be a plain resource, so 400, 404 or 422 from the job's URL meant that there was no job. The permit kept that rule for every later question.

**Fix.** The rule holds only for the first question. **Cost.** If that one fails or times out, a plain resource holds its revoke for a person.

**Test.** `TestAJobThatWasSeenRunningIsNotEndedByAnError`.

**Later** that first question was removed, since it could [miss a job](job-with-no-status-yet.md). The owner names such calls in `--job-never`.
