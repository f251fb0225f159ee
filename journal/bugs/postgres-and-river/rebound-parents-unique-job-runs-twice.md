# A rebound agent's unique job ran twice

Status: fixed, by [refusing unique jobs](../../river-jobs-are-unique-by-key.md). The rest of this entry is from before that.

Found by a tester of the connectors. An agent and its queued unique job were rebound. The agent inserted the job again, and both ran.

**Cause.** The unique key was scoped by the root of the new job's carrier, and a rebound parent's children are born under its newest root.

**The attempt that failed.** The scope became the root that the parent was born under, which no rebind changes. That mended the case, and was undone for two bugs.
A rebound agent and its later children have different birth roots, so [their equal jobs both ran](unique-job-runs-twice-under-one-root.md), for the rest of the agent's life.
And a job that the agent had left behind [stood in for its new one, and ended with the former root](rebound-agents-unique-job-is-lost.md).

**Fix.** No key has changed. A rebound parent's insert first looks for the job under the keys of that parent's other roots, and uses such a key if the cluster says that the new root holds that job too.
It looks with an insert in a savepoint of the caller's transaction, which [the guard's pilot](stopped-siblings-unique-job-swallows-insert.md) is given. So River's own index decides which rows count.

**Cost.** Only a rebound parent's unique inserts pay: one call to the cluster, a savepoint and a job id for each other root, and one more call for each job found. A cluster of 0.6.0 cannot answer, and the job then runs twice as before.

**What this first fix left.** A carrier that never had the job's first root does not know where to look. To search the keys of all roots would ask the cluster about every root's copy of a common job, at each insert. test/cases/connectors/new-helper-repeats-rebound-unique-job.py shows it.

**Test.** test/cases/connectors/rebound-parents-unique-job-runs-twice.py.
