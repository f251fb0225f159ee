# A lost 406 was certified as refused

Status: fixed.

**Found by** a tester of the proxy. The API had made an order, and the certificate said `quiescent`.

**Cause.** The example resolver calls every status from 304 to 499 `refused`, and the proxy believed it.

**Fix.** The proxy passes a finding's status through `Classify`. A 406, a write's 301, 302 or 304, and a refusal with 408, 499 or a 5xx are `unknown`. Mending only the example would not have helped its copies.

**Test.** [The case](../../../test/cases/proxy/found-406-counts-as-no-effect.py), and `TestAFindingEndsAPermitOnlyIfNoJobCanRun`.
