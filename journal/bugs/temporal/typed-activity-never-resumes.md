# A TypeScript activity with an output type never went on after a resume

Status: fixed.

Found by reading Temporal's worker, for [the notes of waits](activity-waits-for-unrelated-service.md). The activity's output type had a transfer converter that could not take `undefined`. Its workflow was still waiting 30 s after the resume.

**Cause.** A wait has its activity's type, so the worker passed the wait's empty result to that converter. The error failed the wait, which is retried without end.

**Fix.** The wait of an activity with an output type completes through the worker's client, which applies no such type.

**Cost.** Other activity interceptors see a `CompleteAsyncError` for that wait.

**Test.** test/cases/connectors/typed-activity-never-resumes.py.
