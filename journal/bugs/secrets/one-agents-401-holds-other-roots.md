# One agent's 401 holds every root's calls for over a second, where several services use OAuth

Status: fixed.

**Found by** a tester of the HTTP proxy. One agent asked for a path that the API answers with 401. Another root's plain read, for which the token was still good, then took 1.3 to 1.5 s, each of six times. A proxy does this until it has 8 valid tokens. The code's own rule is that requests wait 250 ms for such a renewal, because any agent may provoke it. The guide says only that a new token waits a second for its first use.

**Cause.** Since 7c566b72, `fetch` in oauth.go extends the requests' patience to `tellingPatience` once the endpoint has answered, and `recordToken` sleeps for `newsWait` for every traced token.

It is new since 0.6.0, where those reads took about 0.3 s.

**Fix.** A request waits 250 ms, and then goes with the old token. If that token is really dead, the request gets a 401, which frees its key. The proxy then waits for the new token with no permit open, and makes one more attempt, as it does after a 307. Only to shorten the wait would bring back [the calls that failed](shared-client-sends-rejected-token-again.md).

**Cost.** In that second an API may see a request twice, with two attempts' ids, after it has answered the first with 401.

**Test.** `TestAProvoked401DoesNotMakeOthersWaitUntilTheNextTokenIsKnown` and [the case](../../../test/cases/proxy/one-agents-401-holds-other-roots.py).
