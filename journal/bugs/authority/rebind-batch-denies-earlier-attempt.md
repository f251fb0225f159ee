# The Go client's RebindBatch denied a rebind that had happened

Status: fixed.

Found by the check of a record of requests under faults, as rows under a root that was not known to hold their carrier.
A node crashed after it had decided a rebind. The client's second attempt got `UNAVAILABLE` for it, which says that nothing was done.

**Cause.** The client made a call's error true of all its attempts, but not the errors inside a reply. No other reply that it retries has any.

**Fix.** Each answer of a batch gets the same verdict, so this one is `OUTCOME_UNKNOWN`. It costs nothing.

**Test.** `TestABatchsAnswersAreTrueOfEveryAttempt`.
