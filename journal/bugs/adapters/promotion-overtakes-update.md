# A BullMQ job's promotion overtook the update of its data

Status: fixed.

A reader of the BullMQ adapter suspected it, as a regression from 0.6.0. A producer called `updateData` and `promote` without waiting in between, and Redis got the promotion first. A worker could then run the job with its old data.

**Cause.** An update [first reads the stored job's token](duplicates-update-moves-job-to-other-root.md).

**Fix.** A job's `promote`, `changeDelay` and `retry` wait for the updates that were begun on it.

**Cost.** None.

**Test.** `test/cases/adapters/promotion-overtakes-update.py`.
