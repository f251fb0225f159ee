# With two services before one API, an agent read the other's OAuth token

Status: fixed.

**Found by** a tester of the proxy. Both services had one credential file. The agent made an order with the token after its revoke.

**Cause.** Notes, witnesses and the record all go by service.

**Fix.** From cluster version 7 each recorded token has a fingerprint of its token URL, client id, audience and the upstream's address. The record refuses a token while another service has a valid one with the same fingerprint, so that service sends nothing, and `status` says why.
Sharing the tokens was the other choice. It fails where the two services have no process in common.

**What failed.** The first refusal was `INVALID`, and the case still showed the bug. We wrongly guessed that the proxy had not yet learned the cluster's version. In fact `Guard.NoteSecrets` takes `INVALID` for the answer of a node of version 5, and reports success. The refusal is now `FORBIDDEN`.

**Cost.** Two services that share a client at one API must get one each. The rule takes hold with the first tokens that are fetched at version 7. Nothing can tell that two addresses are one API, or that an API quotes one client's tokens to another, so the guide names that limit.

**Tests.** `TestAnOAuthClientHasValidTokensAtOneServiceOnly` in internal/core/control, and test/cases/leads/sibling-service-shows-oauth-token.py.
