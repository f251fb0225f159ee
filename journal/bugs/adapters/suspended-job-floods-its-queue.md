# A suspended job added its jobs again every 2 s

Status: fixed.

Found by a tester of the adapters. In 30 s, 20 jobs became about 300.

**Cause.** A repeated spawn succeeds under a suspension, so each new beginning added the earlier jobs before it met its refusal.

**Fix.** A job that has added a job waits in its worker. The case is slow and runs by hand, and `jobs.test.ts` and `test_jobs.py` test the rule.

**Cost.** Such a job no longer frees its worker.

**Test.** `test/cases/adapters/suspended-job-floods-its-queue.py`.
