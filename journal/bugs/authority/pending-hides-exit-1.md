# A pending revoke hid a failure from scripts

Status: fixed.

**Found by** a tester of the authority. `revoke` exited 3 for a leaked token that went on, and for a block that had failed, if any call was open.

**Cause.** The exit status was that of the first `ExitError` among the joined errors.

**Fix.** `exitStatus` gives 1 if any joined error has no status of its own. That holds for every command.

**Cost.** None.

**Test.** `TestLeakedTokens/aPendingRevokeHidesNothing`.
