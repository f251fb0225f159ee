# A revoke with a request id was dropped if its caller hung up during an election

Status: fixed.

**Found by** a tester of the authority. Six roots went on acting, where the same calls with no id cut them all.

**Cause.** [The check of the id](request-id-of-exact-epochs.md) came before the cut, and ended with the caller's context.

**Fix.** It ignores that context, as the cut does. It costs nothing.

**Test.** `TestAHangUpWhileTheRequestIDIsCheckedStopsNoCut`. Its first form passed without the fix, because its rig answered the check by itself.
