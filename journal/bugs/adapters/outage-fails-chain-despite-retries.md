# A chain's later Celery task failed for good if the authority was away

Status: fixed.

Found by a tester of the adapters. After a pause of 45 s the task had failed with no retry.

**Cause.** Such a task asks for its carrier when it starts, which is outside what `autoretry_for` wraps.

**Fix.** If that fails with an error that is not final, the task is sent again as after a suspension, and spends no retry.

**Cost.** The task still waits for the authority, although its carrier exists.

**Test.** `test/cases/adapters/outage-fails-chain-despite-retries.py`.
