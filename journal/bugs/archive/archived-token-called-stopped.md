# With the store down, a token was called stopped while its call could land

Status: fixed.

**Found by** a tester of the operator's tools. A carrier was rebound, a permit of it was abandoned under the second root, and the first left for the archive. `revoke TOKEN` exited 3 while the store was up, and 0 while it was down.

**Cause.** A report that lacked the carrier counted as "stopped" if its epoch was archived, since such an epoch's carriers have all ended. One that ended with an abandoned permit may still have a call land.

**Fix.** The exception is gone, and the command exits 1. Three more places took a failed read for "nothing there":

| place | now |
|---|---|
| A report that was not whole did not say so, unless a token was named | It has a finding that says so |
| The preview said "reaching no service" of an archived epoch | It says that only the archive names them |
| A failed list of ended roots gave the advice to check the labels, and the console left out the roots that were cut since its preview | Both show the failure. Neither has a test |

**Cost.** While the store is down, the token of any carrier of an archived root with survivors gives exit status 1, even if it has stopped.

**Test.** `TestATokenIsNotCalledStoppedWhileTheStoreIsDown`.
