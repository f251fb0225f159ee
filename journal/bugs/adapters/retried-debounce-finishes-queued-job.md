# A retried run finished the carrier of its queued job

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. After a seal the job failed with `REVOKED` under a live root.

**Cause.** The retry replaced the first attempt's job and finished its carrier, and then queued that carrier again.

**Fix.** An add cannot know whether the run that added a replaced job will be retried, so it no longer finishes that job. A dropped duplicate had the same flaw, and is now finished when its run or job has succeeded, or 300 others have followed it.

**Cost.** [Replaced jobs keep their carriers](dropped-duplicates-fill-root.md) again.

**Test.** `test/cases/adapters/retried-debounce-finishes-queued-job.py`.
