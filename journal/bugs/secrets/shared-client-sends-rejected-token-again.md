# After a 401, a service that shares an OAuth client goes on sending the rejected token

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services shared an OAuth client, and the API ended its sessions early. An agent's write got a 401, and so did its next three repeats, although the token endpoint had given a new token at once. With a client each, the first repeat committed.
docs/guides/credentials.md says that a node fetches a new token at once after a 401, and that a new token waits a second. It does not say that calls fail meanwhile. No effect is lost or doubled, since the key stays free.

**Cause.** `recordToken` in guard/internal/outbound/tokenrecord.go sleeps for `newsWait`, which is over a second. A request waits only `renewalPatience`, which is 250 ms, and is then sent with the token that is known to be rejected.

In release 0.6.0 the first repeat commits, so this is a regression.

**Fix.** Once the token endpoint has answered, requests wait up to 3.4 s more for the other proxies to hear of the token.

**Cost.** An agent that provokes a 401 delays the other calls at that proxy by a second, at most 8 times in the life of a token. [A later fix](one-agents-401-holds-other-roots.md) removed that delay.

**Test.** [The case](../../../test/cases/proxy/shared-client-sends-rejected-token-again.py).
