# A retry at a worker of another release sent another upstream key

Status: fixed.

Found by a tester of the changes to the River connector and pgguard, before their release. A worker of 0.6.0 and a new one tried the same job, and the upstream saw two keys.

**Cause.** A new worker took the digest of the arguments from the inserter, while one of 0.6.0 digests them as `jsonb` returns them. `UpstreamKey` depends on that digest.

**Fix.** The digest is made as in 0.6.0 again.

**Cost.** [The bug that the change was for](plugin-makes-repeated-insert-act-twice.md) is open again, and its entry has the whole attempt.

**Test.** test/cases/connectors/retry-at-other-release-changes-upstream-key.py.
