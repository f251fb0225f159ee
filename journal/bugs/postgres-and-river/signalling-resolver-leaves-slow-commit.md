# A resolver of another role did not cancel a slow COMMIT

Status: fixed.

Seen by a tester of the changes to pgguard, before their release. The resolver's role had only `pg_signal_backend`, as the guide advises, and the revoke waited for an endless deferred trigger.

**Cause.** The resolver took the age of a `COMMIT`, and whether it waits for a standby, from `pg_stat_get_activity`. PostgreSQL hides both from other roles.

**Fix.** Every role sees all locks. So the transaction takes an advisory lock whose key is the time at which its deferred work begins, and another once that work has ended. A resolver that cannot see the session goes by these.

**Cost.** Two more advisory locks in each `COMMIT`, in the same message.

**Test.** `TestAResolverThatMayOnlySignalCancelsASlowCommit` and `TestACommitThatWaitsForAStandbyShowsThatItsWorkHasEnded`, in test/integration/postgres.
