# A refused follow-up held the revoke that had refused it

Status: fixed in part.

Found by a tester of the connectors. A worker outside `OnlyAct` returned the error of its insert, its permit stayed open, and the revoke or suspension waited for a person.

**Cause.** The error had no mark, so it counted as a call that may still land.

**Fix.** Inside a job the error is marked `Finished`, and the job is then [snoozed or cancelled](suspension-spends-jobs-attempt.md). `NotDone` would deny what the worker did before the insert.

**Cost.** The carrier is indeterminate, as after any `Finished`.

**Test.** test/cases/connectors/follow-up-insert-holds-revoke.py, also with `--suspend`.

**What stays open.** If such a worker's `Act` has succeeded before a suspension refuses its insert, the job cannot run again. It is cancelled with the insert's error, and has no follow-up. To wait in the insert would hold the suspension, since the worker has a permit. test/cases/connectors/suspension-after-act-loses-follow-up.py shows it.
