# A passing fault during a 307 gave a final 403

Status: fixed.

**Found by** a tester of the proxy. While the control group had no majority, an agent was told that a plain path quoted the credential.

**Cause.** Every error of masking counted as a secret in the path, even the error which says that news of secrets is lacking.

**Fix.** That error gives `UNAVAILABLE`. The API has done nothing, and the key is free.

**Test.** [The case](../../../test/cases/proxy/hop-without-news-is-forbidden.py).
