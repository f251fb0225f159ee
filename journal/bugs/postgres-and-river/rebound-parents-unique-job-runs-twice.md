# A rebound agent's unique job ran twice

Status: fixed.

Found by a tester of the connectors. An agent and its queued unique job were rebound. The agent inserted the job again, and both ran.

**Cause.** The unique key was scoped by the root of the new job's carrier, and a rebound parent's children are born under its newest root.

**Fix.** The scope is the root that the parent was born under. A job that was left behind and revoked could then swallow the insert, so [such an insert is refused](stopped-siblings-unique-job-swallows-insert.md).

**Cost.** The keys of a rebound parent's jobs change at the upgrade. Its jobs are no longer duplicates of those of the new root's own carriers, since a job has only one key.

**Test.** test/cases/connectors/rebound-parents-unique-job-runs-twice.py.
