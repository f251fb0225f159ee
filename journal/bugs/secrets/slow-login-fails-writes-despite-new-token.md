# With a token endpoint that takes over 250 ms, a 401 is not sent again with the new token

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services used OAuth, and the token endpoint took 0.4 s. The API ended its sessions early, and answered with an ordinary 401. Another root's write, made 0.2 s after the endpoint had given the next token, went with the dead token, and its agent got the 401. The guide to credentials and the changelog say that the proxy sends such a request once more with the new token.

**Cause.** `fetch` closes `telling` after `renewalPatience` if the endpoint has not answered. From then on `IsBeingReplaced` is false until the new token is in use, also for the second in which that token has come and only waits. It has the same cause as [the permits that stay open](slow-login-sends-dead-token.md).

It is new since 0.6.0, where that write gets the new token and commits.

**Fix.** The fix of those permits mends this too. `IsBeingReplaced` is true for as long as a different token waits for its first use.

**Test.** `TestATokenFromASlowEndpointIsAwaitedOnceItHasCome` and [the case](../../../test/cases/proxy/slow-login-fails-writes-despite-new-token.py). The case goes by the clock, so it runs only by hand.
