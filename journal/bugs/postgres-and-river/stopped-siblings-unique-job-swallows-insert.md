# A stopped carrier's unique job swallowed a live sibling's insert

Status: fixed in part.

Found by a tester of the connectors. An agent inserted a unique job and was stopped. A sibling's equal insert then succeeded as a duplicate of that job, which was cancelled, so the effect never happened.

**Cause.** Unique keys are scoped by root, because a job used to end only with its root. Since 0.6.0 it can also end with a stop.

**Fix.** When River reports a duplicate of a job that has not ended, the guard asks the cluster about that job's carrier, and fails the insert with `KEY_REUSED` if it has ended. An inserter has no API key and sees only the sealed token, so `CheckCarrier` now takes a sealed token too.

**Cost.** Each such duplicate makes one more call to the cluster. A cluster of 0.6.0 has no such call, and the duplicate then stands as before.

**Other ways.** A scope for each parent would change every queued key, and run the equal jobs of two siblings twice. To insert under a second key would let a third insert take the first key again once the dead job is cancelled, and both would run.

**Test.** test/cases/connectors/stopped-siblings-unique-job-swallows-insert.py.

**What stays open.** If the stop follows both inserts, the one job is still cancelled. Its row would have to keep the second token, and River's insert middleware is not given the transaction in which it could write that. test/cases/connectors/later-stop-loses-siblings-unique-job.py shows it.
