# A refused follow-up held the revoke that had refused it

Status: fixed.

Found by a tester of the connectors. A worker outside `OnlyAct` returned the error of its insert, its permit stayed open, and the revoke or suspension waited for a person.

**Cause.** The error had no mark, so it counted as a call that may still land.

**Fix.** Inside a job the error is marked `Finished`, and the job is then [snoozed or cancelled](suspension-spends-jobs-attempt.md). `NotDone` would deny what the worker did before the insert.

**Cost.** The carrier is indeterminate, as after any `Finished`. If such a worker's `Act` had succeeded before the insert, the job cannot run again, and is cancelled with the insert's error.

**Test.** test/cases/connectors/follow-up-insert-holds-revoke.py, also with `--suspend`.
