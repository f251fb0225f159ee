# A River job completed without acting, after a 429 or a 503 in a resumable step

Status: fixed.

A tester of the clients called `Act` in a `river.ResumableStep`, and had the upstream answer 429 once. The job completed, and nothing was paid.
With a 503 that a person settled as failed, the ledger then said `committed` too.

**Cause.** `Act` returned nil for any answer, and left the job's fate to the middleware. River had by then noted the step as complete, so the next run skipped it.
A worker without steps also went on after a 402, as if it had paid.

**Fix.** `Act` returns an error unless its effect is done. The middleware takes that error for the answer itself, so a job's fate is as before.
A whole worker still goes on after a 202, since it does not run again once that is done. So that case, and a worker that drops the error, need more:
until the effect is done, the step that River resumes after stays the one before `Act`.

**Cost.** A worker that handles a refusal itself must do so before it returns `Act`'s error.

**Test.** `TestAStepWhoseActWasNotDoneRunsAgain`, in test/integration/river.
