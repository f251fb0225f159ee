# A suspension made a job with one attempt act twice

Status: fixed.

Found by a tester of the changes to the River connector and pgguard, before their release. A worker made its effect and returned the error of a suspended insert. After the resume it ran again.

**Cause.** The guard marked the error `Finished` and snoozed the job, although the program had never said that it may be repeated.

**Fix.** Only a kind in `OnlyAct` is snoozed, since `Act` makes its effect once.

**Cost.** [The bug that the change was for](follow-up-insert-holds-revoke.md) is open again, and its entry has the whole attempt.

**Test.** test/cases/connectors/suspension-repeats-jobs-effect.py.
