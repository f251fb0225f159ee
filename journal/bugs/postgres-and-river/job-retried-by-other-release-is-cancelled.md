# A job that failed at an old worker was cancelled by a new one

Status: fixed.

Found by a tester of the changes to the River connector and pgguard, before their release. A worker of 0.6.0 returned `Finished`, and the retry at a new worker ended with `KEY_REUSED`.

**Cause.** A new worker took the digest of the arguments from the inserter, while one of 0.6.0 digests them as `jsonb` returns them.

**Fix.** The digest is made as in 0.6.0 again.

**Cost.** [The bug that the change was for](plugin-makes-repeated-insert-act-twice.md) is open again, and its entry has the whole attempt.

**Test.** test/cases/connectors/job-retried-by-other-release-is-cancelled.py.
