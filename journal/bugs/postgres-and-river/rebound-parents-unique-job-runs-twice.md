# A rebound agent's unique job ran twice

Status: open.

Found by a tester of the connectors. An agent and its queued unique job were rebound. The agent inserted the job again, and both ran.

**Cause.** The unique key was scoped by the root of the new job's carrier, and a rebound parent's children are born under its newest root.

**The attempt that failed.** The scope became the root that the parent was born under, which no rebind changes. That mended the case, and was undone for two bugs.
A rebound agent and its later children have different birth roots, so [their equal jobs both ran](unique-job-runs-twice-under-one-root.md), for the rest of the agent's life.
And a job that the agent had left behind [stood in for its new one, and ended with the former root](rebound-agents-unique-job-is-lost.md).

**What stays open.** A job has one key, which is fixed at its insert, while the roots that hold it can change. So the next attempt needs more than another scope. Let unique jobs end before they would be rebound.

A rebound parent's insert could look for the job under its earlier roots' keys, and use that key if the new root holds the job too. That was not built, since River gives its middleware no transaction. A second connection would stall a full pool, and a wrapped driver would hide the plugin that River looks for in it.

**Test.** test/cases/connectors/rebound-parents-unique-job-runs-twice.py is expected to fail.
