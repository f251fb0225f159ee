# With a token endpoint that takes over 250 ms, a 401 with no proved end still leaves other roots' permits open

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services used OAuth, and the token endpoint took 0.4 s. The API ended its sessions early, and its 401 ended only with its connection. After one agent had met that 401, and 0.2 s after the endpoint had given the next token, another root's write was sent with the dead token. Its permit stayed open, and its root's revoke stayed pending. The guide to credentials says that after such a 401 requests wait out the new token's second.

**Cause.** `renew` has requests wait for `telling`. `fetch` closes that after `renewalPatience` if the endpoint has not answered, and `patience.Reset` cannot open it again. So for the whole second in which the new token waits, every request goes with the dead one at once.

It is new since 0.6.0, where that write gets the new token and commits. The fix of 141c8392 does not reach it.

**Fix.** `telling` was a wait for the endpoint that a timer could extend. It now means one thing: a different token has come, and only waits for its first use. It opens when that token comes, however long the endpoint took.

**Cost.** None is new. A request that comes while the endpoint has not answered still goes with the old token after 250 ms, as in 0.6.0.

**Test.** `TestATokenFromASlowEndpointIsAwaitedOnceItHasCome` and [the case](../../../test/cases/proxy/slow-login-sends-dead-token.py). The case goes by the clock, so it runs only by hand.
