# A restore changed upstream keys, so a repeat paid twice

Status: fixed.

**Found by** reading the code, and then shown by the test below. A header was allowed, and later made varying. After a restore, the reauthorized root's repeat made a second payment.

**Cause.** An upstream key goes by [the list under which each header first passed](../proxy/header-setting-breaks-replay.md). Restore points held the earlier lists, and the new cluster began without them.

**Fix.** It inherits all of them as earlier lists. They allow nothing, so the operator still runs the printed commands.

**Test.** `TestARestoreChangesNoUpstreamKey` in guard/httpguard.
