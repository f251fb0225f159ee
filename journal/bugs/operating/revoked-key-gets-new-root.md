# A revoked API key started an epoch, and got its token

Status: fixed in part.

**Found by** a tester of the core. A `Reauthorize` waited for the archive. Meanwhile the operator revoked its key, and then that key's roots. The call then made a new epoch, whose token committed effects.

**Cause.** The key was checked only when the call arrived, and a call is retried for 5 s.

**Fix.** `CreateRoot` and `Reauthorize` check the key again after the shard has answered. If it is good then, the epoch is older than the key's revoke, and a later selector finds it. If not, they withhold the token and say `OUTCOME_UNKNOWN`.
They also check it before each attempt, and so do `Rebind`, `Renew`, `Resume`, `Unblock`, and a person's settlement, amendment or abandonment. Cuts, suspensions and blocks go on. The control group already checked the key when it applied a change.

**What remains.** One attempt that is under way when the key is revoked can still land. It gives the caller no token.

**Cost.** Two more hashes of the key for each root. These calls make no attempt while their node has no lease on the keys.

**Tests.** `TestAKeyThatIsRefusedWhileItsShardAnswersGetsNoToken` and `TestAKeyThatIsRevokedWhileItsCallWaitsGetsNoFurtherAttempt`, which has each of these calls.
