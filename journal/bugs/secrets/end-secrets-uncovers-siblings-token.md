# After `service end-secrets`, an agent can read another service's valid OAuth token

Status: open.

**Found by** a tester of the masking of other services' tokens. Two services with OAuth stood before one API that quotes tokens. After `end-secrets` for one of them, an agent of the other read its present token, and ordered with it after a revoke. Nobody has run the case on 0.6.0.

**Cause.** `endSecrets` drops all of a service's recorded tokens, also the one that it still sends. A token is recorded only when it is fetched.

**A fix to try.** Keep the tokens that are still valid, or have a proxy record its present one again. No fix has been tried.

**Test.** [The case](../../../test/cases/proxy/end-secrets-uncovers-siblings-token.py).
