# A unique job ran twice under one root

Status: fixed.

Found by a tester of the changes to the River connector and pgguard, before their release. A rebound agent and a child that it spawned afterwards inserted the same unique job, and both acted.

**Cause.** The unique key was scoped by the parent's birth root, and the two were born under different roots.

**Fix.** The scope is the root of the job's own carrier again.

**Cost.** [The bug that the change was for](rebound-parents-unique-job-runs-twice.md) is open again, and its entry has the whole attempt.

**Test.** test/cases/connectors/unique-job-runs-twice-under-one-root.py.
