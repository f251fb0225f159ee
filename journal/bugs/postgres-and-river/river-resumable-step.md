# A River job's failed step was settled as committed

Status: fixed.

A tester of the clients used `river.ResumableStep` as River documents it, with `return nil` at the end. A step timed out, the revoke was acknowledged, and the payment landed later.
A job whose step returned `NotDone` completed without doing its work.

**Cause.** River keeps a step's error in the context, and turns nil into that error outside every middleware of the client. The fence saw nil.

**Fix.** The fence reads River's state of the steps, by the reflection of [river-worker-middleware.md](river-worker-middleware.md), and takes the step's error for the worker's.
A step's `NotDone` counts as `Finished`, since earlier steps and the code between them have run. A worker's mark cannot hide a step's unmarked error.
We also found that River failed the replay of a job that had once resumed, for not reaching its step. A replay now marks the steps as reached.

Probing with a last step of our own needs no reflection. But it cannot read the error's mark, and it can become the job's checkpoint.

**Cost.** A step's `NotDone` makes the carrier indeterminate, even if nothing was done.

**Tests.** `TestAStepThatGaveUpOnACallHoldsTheRevoke` and `TestAJobResumesAtItsFailedStepAndThenNeverRunsAgain`, in test/integration/river.
