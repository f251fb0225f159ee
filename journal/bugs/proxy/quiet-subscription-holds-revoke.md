# A stream that sent nothing held a revoke

Status: fixed.

**Found by** a tester of the proxy. The revoke was pending after 85 s, though a declared read is cut off after a minute.

**Cause.** The proxy looked for a fence only when bytes arrived.

**Fix.** After its first second, an exchange watches for the fence and for its agent's hang-up, also before the answer's head. The grace begins with either.

**Test.** [The case](../../../test/cases/proxy/quiet-subscription-holds-revoke.py), and `TestAnUnwantedReadIsCutOffEarlyOnlyIfThatEndsItsPermit`.
