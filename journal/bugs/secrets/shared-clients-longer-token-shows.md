# An agent reads an exact copy of the token of a service that shares its OAuth client

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services shared an OAuth client at one API, with the scopes `read` and `write`, so their tokens differed in length. The API listed its sessions' tokens, bare and exact. An agent of the first service got the list with the other's valid token, and made an order with it after its revoke was acknowledged.
The same happened with tokens of one length that have a `!`, and with JSON Web Tokens whose headers name different signing keys. docs/guides/credentials.md and the changelog promise that such an answer is withheld.

**Cause.** `doubtSiblings` in guard/internal/outbound/siblings.go hashes only runs of `[\w.~+/=-]` that have the length of the proxy's own token. For a JSON Web Token it does nothing, and `doubtTokensLike` needs the same header.

Release 0.6.0 shows a bare token too, and did not make this promise.

**Fix.** [Traces](sibling-service-shows-oauth-token.md) give each token's length and marks, so the proxy assumes neither.

**Test.** [The case](../../../test/cases/proxy/shared-clients-longer-token-shows.py).
