# A rebound agent's unique job was lost with its former root

Status: fixed.

Found by a tester of the changes to the River connector and pgguard, before their release. An agent was rebound without its queued job, and inserted the job again. That was confirmed as a duplicate, and the revoke of the former root cancelled the only job.

**Cause.** The unique key was scoped by the parent's birth root, while the new job belonged to another.

**Fix.** The scope is the root of the job's own carrier again.

**Cost.** [The bug that the change was for](rebound-parents-unique-job-runs-twice.md) is open again, and its entry has the whole attempt.

**Test.** test/cases/connectors/rebound-agents-unique-job-is-lost.py.
