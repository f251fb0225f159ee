# A suspension spent a River job's attempt

Status: fixed in part.

Found by a tester of the connectors. A job with one attempt enqueued a follow-up while its root was suspended, and was discarded.

**Cause.** Only a refusal of the job's own permit was snoozed. The refusal of a spawn came back through the worker, as a failure like any other.

**Fix.** That refusal has a type of its own. A job of a kind in `OnlyAct` that fails with it is snoozed if the reason may pass. It is cancelled for `REVOKED` only if the insert was under the job's own token, since another root's revoke says nothing about this job. A job that has run out of time still spends its attempt, or it could be snoozed for ever.

**Cost.** None.

**Test.** test/cases/connectors/suspension-spends-jobs-attempt.py.

**What stays open.** Other kinds were snoozed too at first, which [repeated their effects](suspension-repeats-jobs-effect.md). For them a refused insert [is a failure like any other](follow-up-insert-holds-revoke.md).
