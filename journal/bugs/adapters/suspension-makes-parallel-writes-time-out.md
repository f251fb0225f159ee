# After a suspension, a job's parallel writes went one at a time and timed out

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. The job failed for good with half of its orders unsent.

**Cause.** A beginning after a suspension counted as a retry, and a retry queued its writes while their timeouts ran.

**Fix.** Only an agent that asks its model anew sends its writes in turn. Counting only failed or stalled attempts as retries [doubled a write](rate-limited-job-doubles-agents-write.md), and was undone.

**Cost.** A plain job that [reorders parallel writes](retry-shifts-keys.md) can double one again, though it then fails.

**Test.** `test/cases/adapters/suspension-makes-parallel-writes-time-out.py`.
