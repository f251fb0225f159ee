# A BullMQ job lost its carrier when its producer updated it

Status: fixed.

Found by a tester of the clients. The job failed with `INVALID`.

**Cause.** Only a worker's job kept the token through `updateData`.

**Fix.** The jobs that `add` and `addBulk` return keep it too.

**Cost.** None.

**Test.** `test/cases/adapters/updated-job-loses-its-carrier.py`.
