# A suspension failed a BullMQ job whose worker had maxStartedAttempts

Status: fixed in part.

Found by a tester of the adapters. The job failed for good within 15 s.

**Cause.** Each new beginning raises `attemptsStarted`.

**Fix.** Under that option a suspended job waits in its worker.

**Open.** A sandboxed processor is given neither its worker's options nor a connection. `sandboxed-job-uses-up-started-attempts.py` shows that it still fails. Having all sandboxed jobs wait would cure it, and would let one suspended root fill every such worker.

**Cost.** Such a job no longer frees its worker.

**Test.** `test/cases/adapters/suspension-uses-up-started-attempts.py`.
