# A pending revoke did not name a carrier that went on

Status: fixed.

**Found by** a tester of the authority. The report only counted a rebound carrier whose own call held the revoke. A provider's report did the same whenever its revoke took over 250 ms.

**Cause.** Only released carriers and those of suspended epochs were named.

**Fix.** A pending epoch names its shared carriers too.

**Cost.** None.

**Test.** `TestLeakedTokens/aPendingRevokeHidesNothing`. `TestASignalsReportNamesWhatStillActs` had 20 tries, and now has one.
