# After `service end-secrets`, an agent can read another service's valid OAuth token

Status: fixed.

**Found by** a tester of the masking of other services' tokens. Two services with OAuth stood before one API that quotes tokens. After `end-secrets` for one of them, an agent of the other read its present token, and ordered with it after a revoke. Nobody has run the case on 0.6.0.

**Cause.** `endSecrets` drops all of a service's recorded tokens, also the one that it still sends. A token is recorded only when it is fetched.

**Fix.** From cluster version 7 the command marks the tokens as *released* and keeps them until they expire. No proxy must have a released token's text, and it takes no room from new ones, so the command still ends both refusals.
Its trace still goes to the other services, and a proxy that goes on sending it records it again. Of the tokens that earlier runs released, the 512 that expire last stay.

**What failed.** Giving the traces to the service's own proxies too withheld answers after the owner had ended a lost token. `TestProxiesThatHaveAllLostATokenSendNothing` found that.

**Cost.** Other services withhold an answer that quotes a token which really was ended, until that token expires.

**Tests.** [The case](../../../test/cases/proxy/end-secrets-uncovers-siblings-token.py), `TestATokenInUseIsRecordedAgainAfterEndSecrets` and `TestEndSecretsKeepsTheTracesOfValidTokensAndFreesTheirRoom`.
