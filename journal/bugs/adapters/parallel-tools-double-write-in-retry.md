# A job's retry doubles a write when its agent's parallel calls come in another order

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

Found by a second tester of the adapters. One order was doubled, and the other got `KEY_REUSED`, which failed the job.

**Cause.** An agent that begins anew numbers its writes as they arrive, and a 429 frees its key for whichever write comes first.

**At that time:** Numbering by a call's place in the model's answer would double the writes of a model that regroups its calls, so it was not built. In 0.6.0 such a retry doubled every write with no error, which is worse.

**Test.** `test/cases/adapters/parallel-tools-double-write-in-retry.py`.
