# A rate-limited BullMQ job is not taken for a retry, and doubles its agent's write

Status: fixed.

Found by a tester of the fixes to the adapters, as a result of earlier fixes. The model was asked anew and moved its earlier write, which the API then had twice.

**Cause.** Only a failed or stalled attempt made a retry, and a rate limit or a delay is neither.

**Fix.** That rule is undone, and every beginning after the first is a retry again.

**Cost.** An agent in a job that a suspension has delayed sends its writes one at a time, while their timeouts run.

**Test.** `test/cases/adapters/rate-limited-job-doubles-agents-write.py`.
