# In a job's retry, an agent's job got the carrier of a job with another id

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. The job failed with `KEY_REUSED`.

**Cause.** An agent's shared order replaced the job's id with a running number.

**Fix.** The id names the job. Only the uses of one id are counted together.

**Cost.** None.

**Test.** `test/cases/adapters/agents-job-takes-other-jobs-carrier.py`.
