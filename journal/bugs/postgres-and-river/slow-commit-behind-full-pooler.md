# A slow COMMIT behind a full PgBouncer is rolled back

Status: open.

Suspected by a tester of the changes to pgguard, and then reproduced. A deferred trigger took 15 s while its transaction had the pooler's only connection. The call failed with `UNAVAILABLE`, and nothing was committed.

**Cause.** The guard waits for [a slow `COMMIT`](slow-commit-never-commits.md) only while another connection sees it working. That question waits in the pooler's queue, and after 2 s its silence counts as a lost reply.

**What was considered.** To wait on while the question is queued would mend it. But no resolver gets through a full pooler either, so the holder's timeout is then all that frees a revoke from an endless trigger. That was not built. Release 0.6.0 rolls back every such `COMMIT`.

**Test.** test/cases/connectors/slow-commit-behind-full-pooler.py is expected to fail.
