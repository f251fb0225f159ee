# A failed River job with `--no-effects` was marked completed

Status: fixed.

**Found by** a tester of the clients. A worker's error, a 503 in `Act`, or `Finished` each left the job `completed`, though no run had succeeded.

**Cause.** The sink files a call with no effects as `read`, however it ends, and riverguard took every `read` for done.
The sink also kept the body of a worker's failure, which names its job, as the key's answer.

**Fix.** A delivery that has acted goes by its own answer if the receipt is a `read`. From cluster version 5 the sink frees the key of a worker's failure.
A replayed `read` that is such a failure, from an earlier version or a later declaration, sends the job on to its next key.

**The same mistake elsewhere.** The Go, Python and TypeScript guards returned an act's `ResultLost` as a `read` with no result and no error.
They now give `OUTCOME_UNKNOWN`, as they do with `--reads-have-no-effects`. The Temporal adapters read no receipts.

**Cost.** None in speed. Before version 5, a failed job's twin may still complete without running, while the job itself is retried.

**Tests.** `TestAFailedJobWithNoEffectsRunsAgain` and `TestAJobThatFailedBeforeItsKindHadNoEffectsRunsAgain` in test/integration/river,
and "a call with no effects that lost its result is an error" in sdk/vectors/guard.json.
