# With a job path, plain writes lost their replays

Status: fixed.

**Found by** a tester of this release's fixes to the proxy. Of 120 answers of 50 KB, 79 could not be replayed.

**Cause.** [Following answers with no status](job-with-no-status-yet.md) left each plain write open for a moment, and open permits have little room for answers.

**Fix.** The holder asks the job's URL at once, and settles with its answer if there is no such job. That costs the agent one more round trip.

**Test.** `TestWhatStartsAJob` in guard/httpguard.

**Later** that first question was removed, since it could [miss a job](job-with-no-status-yet.md). The owner names such calls in `--job-never`.
