# Tokens for a former upstream pushed out the recorded ones, and every proxy refused

Status: fixed.

**Found by** a tester of the proxy. After about 30 changes of the control state during a job at a former upstream, all four proxies answered 503 until the tokens expired.

**Cause.** Former settings were compared by pointer, so each state made a new keeper, which fetched a token. Proxies kept the 32 newest, and so lost the recorded ones.

**Fix.** The settings are compared by value, [one keeper has every grant](former-upstreams-token-shows.md), and [no valid token is dropped](many-tokens-unmask-one.md). The case now fetches 4 tokens in place of 40.

**Cost.** None.

**Tests.** `TestAnotherCredentialsTokenIsRenewedAndMaskedByTheServicesKeeper` in guard/internal/outbound, and test/cases/proxy/former-upstreams-tokens-stop-service.py.
