# While a proxy replaces an expired OAuth token, agents can read another service's token

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services shared an OAuth client. An agent of one long-polled the API's log through an edge, and that edge's token expired meanwhile. Another call had the token renewed. Half a second later the API answered the poll with `Bearer` and the other service's valid token, and the agent got it whole. Without that other call the answer was withheld.
docs/guides/credentials.md promises that a proxy withholds an unknown text that follows `Bearer`, and an exact copy of such a token.

**Cause.** `renewGrant` in guard/internal/outbound/oauth.go publishes secrets with no token, and `credential` adds the patterns for other services' tokens only if there is one. Calls under way mask by those newest secrets. `recordToken` now sleeps for a second before the new token is published, so the gap lasts that long.

Release 0.6.0 masks the token in this case, so this is a regression. Its gap lasts only as long as the fetch, and both releases show the token while the token endpoint is down.

**Fix.** [Traces](sibling-service-shows-oauth-token.md) do not depend on the proxy's own token. For a token without a trace, the proxy goes by the last token that it had.

**Test.** [The case](../../../test/cases/proxy/renewal-uncovers-siblings-token.py).
