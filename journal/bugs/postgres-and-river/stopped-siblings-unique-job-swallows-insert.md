# A stopped carrier's unique job swallowed a live sibling's insert

Status: fixed, by [refusing unique jobs](../../river-jobs-are-unique-by-key.md). The rest of this entry is from before that.

Found by a tester of the connectors. An agent inserted a unique job and was stopped. A sibling's equal insert then succeeded as a duplicate of that job, which was cancelled, so the effect never happened.

**Cause.** Unique keys are scoped by root, because a job used to end only with its root. Since 0.6.0 it can also end with a stop.

**Fix.** When River reports a duplicate of a job that has not ended, the guard asks the cluster about that job's carrier, and fails the insert with `KEY_REUSED` if it has ended. An inserter has no API key and sees only the sealed token, so `CheckCarrier` now takes a sealed token too.

**Cost.** Each such duplicate makes one more call to the cluster. A cluster of 0.6.0 has no such call, and the duplicate then stands as before.

**Other ways.** A scope for each parent would change every queued key, and run the equal jobs of two siblings twice. To insert under a second key would let a third insert take the first key again once the dead job is cancelled, and both would run.

**Test.** test/cases/connectors/stopped-siblings-unique-job-swallows-insert.py.

## A stop after both inserts

The one job was still cancelled then. Its row had to keep the second token, and River gives its insert middleware no transaction. It does give one to the *pilot* that a driver may name, so the guard now wraps the driver to name one. The executors are not wrapped, and a driver that has a pilot already is left alone.

**Fix.** A duplicate's carrier is added to the row as an *heir*, one for each parent. When the sink refuses the job's carrier and has no receipt for it, the next heir takes over. A job that has acted, or whose call may still land, keeps its carrier.
An heir brings its own arguments if they differ, since the first ones came from a stopped agent. The inserter writes under the row's lock and then checks the carrier, and the worker reads under that lock after its refusal, so no heir is missed.

**Cost.** One more write for the first duplicate of each parent, and one before a revoked unique job is cancelled. The pilot is an internal interface of River. A worker of 0.6.0 knows no heirs and cancels the job, and it fails a job whose heir has other arguments, which River then retries.

**What this first fix left.** A row keeps [only 200 heirs](late-duplicate-leaves-no-heir.md).

**Test.** test/cases/connectors/later-stop-loses-siblings-unique-job.py, and test/integration/river/heirs_test.go.
