# After `service end-secrets`, an agent can read another service's valid OAuth token

Status: fixed.

**Found by** a tester of the masking of other services' tokens. Two services with OAuth stood before one API that quotes tokens. After `end-secrets` for one of them, an agent of the other read its present token, and ordered with it after a revoke. Nobody has run the case on 0.6.0.

**Cause.** `endSecrets` drops all of a service's recorded tokens, also the one that it still sends. A token is recorded only when it is fetched.

**Fix.** From cluster version 7 the command marks the tokens as *released* and keeps them until they expire. No proxy must have a released token's text, and it takes no room from new ones, so the command still ends both refusals.
Its trace goes to the other services, and to the service's own proxies, which could otherwise show a token that they have lost. Of the tokens that earlier runs released, the 512 that expire last stay.
Having each proxy record its token again was not built, since the token would be uncovered until it did.

**Cost.** An answer that quotes a token which really was ended is withheld until that token expires, except at a proxy that has its text.

**Tests.** [The case](../../../test/cases/proxy/end-secrets-uncovers-siblings-token.py), and `TestEndSecretsKeepsTheTracesOfValidTokensAndFreesTheirRoom`.
