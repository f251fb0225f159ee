# Another service's OAuth token, which release 0.6.0 masked, showed

Status: fixed.

**Found by** a tester of the proxy's fixes. An API quoted `Bearer TOKEN` to the agents of a second service. One of them made an order after its revoke.

**Cause.** [The guess at tokens was removed](guessed-mask-corrupts-record.md) in the belief that witnesses tell every token. They tell only those of their own service.

**Fix.** The control group says whether another service has recorded a token. Unless it says that none has, the proxy withholds an answer with text like its own token. A proxy's first token then waits until the others must have asked again.

**Cost.** Answers that 0.6.0 overwrote are withheld. [Traces](sibling-service-shows-oauth-token.md) have since limited this guess to the time of an upgrade.

**Rejected.** Guessing at every service would withhold honest answers where no other token exists.

**Test.** [The case](../../../test/cases/proxy/siblings-token-shows-after-upgrade.py), and `TestAnotherServicesTokenWithholdsAnAnswer`.
