# A revoked key still got certificates on an open stream

Status: fixed.

**Found by** a tester who used the product as its manual says. The stream sent a certificate that became final after the key's revoke.

**Cause.** The key was checked only when the call began.

**Fix.** A stream checks it before each message, heartbeats too. `ListPermits`, `Revoke`, `Suspend` and `Resume` check it after their waits. The last three then say `OUTCOME_UNKNOWN`, since their change stands.

**Cost.** A stream ends with `STALE_VIEW` at a node that has lost its lease on the keys.

**Test.** `TestLeastAuthority/aKeyRevokedWhileItsCallsWait`.
