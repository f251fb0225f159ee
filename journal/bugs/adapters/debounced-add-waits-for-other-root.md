# A live root's add hung while another root was suspended

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. The add returned only at the other root's resume.

**Cause.** It tried to finish the carrier of the job that it had replaced.

**Fix.** An add no longer [finishes a replaced job](retried-debounce-finishes-queued-job.md).

**Cost.** None.

**Test.** `test/cases/adapters/debounced-add-waits-for-other-root.py`.
