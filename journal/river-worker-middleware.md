# A River worker's own middleware ran outside the permit

A tester of the clients gave a worker a `Middleware` method that wrote a notice and committed a transaction around `Work`.
A job that was certified `rejected` wrote its notice, and another's `COMMIT` landed after the acknowledgement.

**Cause.** We assumed that the last of `Config.Middleware` is outside all of a worker. River wraps a worker's own middleware around the client's.

**Fix.** `riverguard.Worker` wraps such a worker, and hands its middleware to the fence, which runs it under the permit.
A worker that has middleware and is not wrapped has its jobs refused, with an error that names the wrapper.
River has no API that shows a kind's worker, so `internals.go` finds it by reflection, and refuses every job if River's types are not as expected.

**What we did not do.** Requiring the wrapper for every worker needs no reflection, but breaks every program, and protects no more.
Under either rule an unwrapped worker's middleware has begun before the refusal, since River calls no code of ours earlier. Such a program never completes a job, so it is found at once.

**Cost.** Programs with such workers must change one line. A River release that renames these fields needs a rootfence release.
Middleware in `Config.Plugins`, or listed before the fence, belongs to the client and stays unfenced. The guide now says to list what has effects after the fence.

**Tests.** `TestAWorkersOwnMiddlewareRunsUnderThePermit` and `TestAWorkerWhoseMiddlewareIsOutsideTheFenceIsRefused`, in test/integration/river.
