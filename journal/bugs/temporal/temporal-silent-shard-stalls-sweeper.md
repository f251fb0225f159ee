# One silent shard delayed the cancellation of every workflow

Status: fixed.

A tester of the Temporal interceptors saw it in the code. We did not reproduce it on a cluster.

**Cause.** The sweeper asked about one root at a time, and waited up to 30 s for each.

**Fix.** It waits 100 ms, and uses a later answer in the next sweep. Asking about all roots at once would send a struggling authority a burst of thousands of calls.
A root that is cut is remembered, or else a sweeper whose answers are all late would never reach the second root of a rebound workflow.

**Cost.** A sweeper that is over 100 ms from the cluster cancels one sweep later.

**Tests.** `TestSilentRootsDoNotHoldUpASweep` in guard/temporalguard, and sdk/temporal/test/questions.test.ts.
