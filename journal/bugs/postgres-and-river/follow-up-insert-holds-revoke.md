# A refused follow-up held the revoke that had refused it

Status: fixed in part.

Found by a tester of the connectors. A worker outside `OnlyAct` returned the error of its insert, its permit stayed open, and the revoke or suspension waited for a person.

**Cause.** The error had no mark, so it counted as a call that may still land.

**The attempt that failed.** Inside a job the guard marked the insert's error `Finished`, since a spawn has no effect that could land later. The job was then snoozed or cancelled. That mended the case, and was undone for two worse bugs.
`Finished` speaks for the whole worker, while the guard knows only of its own call. A worker that ran the insert beside a call of its upstream [had its revoke acknowledged before that call landed](refused-insert-acknowledges-call-under-way.md).
`Finished` also allows another run, so a worker that had acted before the insert [acted again after the resume](suspension-repeats-jobs-effect.md).

**A follow-up after `Act`.** A worker whose `Act` has succeeded never runs again, so a suspension or an outage lost its follow-up. That insert now succeeds without a carrier. Its row has the parent job's sealed token, which the table had already, and the carrier's name.
The worker spawns that carrier when the job's turn comes, and stores it before anything runs. test/cases/connectors/suspension-after-act-loses-follow-up.py tests this.
To wait inside the insert would have held the permit, and so the suspension's acknowledgement, until the resume. The cost is that a worker of 0.6.0 fails such a job until a newer one has spawned its carrier, which spends attempts.

**What stays open.** Any other refused insert still needs `riverguard.Finished(err)`. A kind in `OnlyAct` holds no permit outside `Act`, and [needs no mark](suspension-spends-jobs-attempt.md).
The guard sees the same of two workers, a refused insert and that error returned, although one of them has abandoned a call. So no rule about the error is right for both.
The other way is to refuse no insert, and let the worker come to its own end. But a worker that loops until its first error would then go on acting through the revoke that was meant to stop it, and one that returns `Finished` today would delay a suspension.

**Test.** test/cases/connectors/follow-up-insert-holds-revoke.py is expected to fail.
