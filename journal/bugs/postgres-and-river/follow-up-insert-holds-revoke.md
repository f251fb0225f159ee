# A refused follow-up held the revoke that had refused it

Status: fixed in part.

Found by a tester of the connectors. A worker outside `OnlyAct` returned the error of its insert, its permit stayed open, and the revoke or suspension waited for a person.

**Cause.** The error had no mark, so it counted as a call that may still land.

**The attempt that failed.** Inside a job the guard marked the insert's error `Finished`, since a spawn has no effect that could land later. The job was then snoozed or cancelled. That mended the case, and was undone for two worse bugs.
`Finished` speaks for the whole worker, while the guard knows only of its own call. A worker that ran the insert beside a call of its upstream [had its revoke acknowledged before that call landed](refused-insert-acknowledges-call-under-way.md).
`Finished` also allows another run, so a worker that had acted before the insert [acted again after the resume](suspension-repeats-jobs-effect.md).

**What stays open.** Only the worker can say that it has ended, with `riverguard.Finished(err)`. A kind in `OnlyAct` holds no permit outside `Act`, and [needs no mark](suspension-spends-jobs-attempt.md).
If the `Act` of any other kind has succeeded before the refused insert, the resume does not bring its follow-up. test/cases/connectors/suspension-after-act-loses-follow-up.py shows that.

**Test.** test/cases/connectors/follow-up-insert-holds-revoke.py is expected to fail.
