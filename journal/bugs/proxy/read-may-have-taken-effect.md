# A read of the cluster "may have taken effect"

Status: fixed.

**Found by** `TestKeysWorkThroughTheControlGroupsFailover`, once, on a busy machine. `ListKeys` with a revoked key got `OUTCOME_UNKNOWN` at a node that had been paused.

**Cause.** The Go client knew which calls of the authority only read, but took every call of the Cluster service for a change. After one unanswered attempt it would not vouch for the next one's refusal. That run's log is lost, so this is the one path in the code that gives its result.

**Fix.** The client knows the Cluster service's reads.

**Cost.** None.

**Test.** `TestOnlyAChangeIsUncertainAfterALostAnswer`.

A `Commit` that is refused after an unanswered attempt is rightly `OUTCOME_UNKNOWN`: the service's scope may have changed in between. The test that asks again for that reason now has a time limit.
