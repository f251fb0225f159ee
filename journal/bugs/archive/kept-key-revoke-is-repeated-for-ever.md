# The control group never tells a sender that it has recorded the revoke of a key

Status: fixed.

**Found by** the simulator. Two scripts send the revoke of a key to a control group that waits for the archive, and repeat it until the group takes it. They ended as a busy loop.

**Cause.** The group [kept the revoke](no-revoke-while-store-is-down.md), and answered `OUTCOME_UNKNOWN`. A sender could not tell that from a lost reply. A kept cut was answered with success.

**Fix.** The group answers with an empty state that is marked as suspect, and the node turns that into `OUTCOME_UNKNOWN`. Callers of the API see no change.

**Tests.** `TestControlRollbackScripts`. From version 7 its revokes no longer raise the state's version, so `TestControlRollbackScriptsAtVersion6` now guards [that comparison](revoke-hides-control-rollback.md).
