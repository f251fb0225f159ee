# A River worker's own middleware ran outside the permit

Status: fixed. See [riverguard makes River's client](../../river-client-wraps-every-worker.md).

A tester of the clients gave a worker a `Middleware` method that wrote a notice and committed a transaction around `Work`.
A job that was certified `rejected` wrote its notice, and another's `COMMIT` landed after the acknowledgement.

**Cause.** We assumed that the last of `Config.Middleware` is outside all of a worker. River wraps a worker's own middleware around the client's.

**Fix.** `riverguard.Worker` wraps such a worker, and hands its middleware to the fence, which runs it under the permit.
A worker that has middleware and is not wrapped has its jobs refused, with an error that names the wrapper.
River has no API that shows a kind's worker, so `internals.go` finds it by reflection, and refuses every job if River's types are not as expected.

**What we did not do.** Requiring the wrapper for every worker needs no reflection, but breaks every program, and protects no more.
Under either rule an unwrapped worker's middleware has begun before the refusal, since River calls no code of ours earlier. Such a program never completes a job, so it is found at once.

**Cost.** Programs with such workers must change one line. A River release that renames these fields needs a rootfence release.

**The client's other middleware.** That in `Config.Plugins`, or listed before the fence, was at first left to a line in the guide, and could still commit after the acknowledgement.
The fence now reads the client's lists, and refuses every job while such middleware is not named in `NoEffects`. Moving it under the permit is not possible, since River has entered it by then.
So a program with tracing middleware there must add a line. `TestMiddlewareOutsideTheFenceIsRefused` shows it.

**Two ways past the fix.** A tester of the connectors found both, and each committed after the acknowledgement.
In a client with two fences, the one that exempted the job took the middleware, and ran it with no permit. It now leaves it to the one that fences the job.
And middleware that a decorator put around `riverguard.Worker` was not refused, since any handover passed for the whole. The handover must now be the worker's only middleware.

**Until that later fix.** An unwrapped worker's middleware runs before each refusal: test/cases/clients/river-unwrapped-middleware-runs.py. River calls no hook or plugin with its workers at the start, or between a fetch and that middleware, that could stop a job.
`HookMetricEmit` comes closest: it runs after each fetch, with the client in its context. But River takes hooks only from `Config.Hooks` and `Config.Plugins`, so it misses just the programs that were not changed.
It also returns no error, so it could only panic, or write to a private map that other queues are reading.
The refusal now cancels a job whose carrier has ended, so after a revoke it runs once, and no longer at each of 25 attempts.

**Tests.** `TestAFenceThatExemptsAJobLeavesItsMiddlewareToTheOneThatFencesIt`, `TestMiddlewareAroundAWrappedWorkerIsRefused`, `TestAWorkerMayBeWrappedTwice`, `TestAWorkersOwnMiddlewareRunsUnderThePermit` and `TestAWorkerWhoseMiddlewareIsOutsideTheFenceIsRefused`, in test/integration/river.
