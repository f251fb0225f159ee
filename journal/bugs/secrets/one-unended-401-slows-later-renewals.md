# One 401 with no proved end makes every later 401 hold all roots' calls for over a second

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services used OAuth, and the token endpoint gave the same token while that was valid. One agent got a single 401 that ended only with its connection. After each of ten later 401s, which had a length, another root's plain read took 1.1 to 1.2 s. The guide to credentials says that requests wait at most 250 ms after such a 401.

**Cause.** When the endpoint gives the same token again, `fetch` keeps the token's `rejection` and clears only its first flag, so `unproved` stays set for the token's life. The limit of 8 tokens does not end this, since the same token is counted once.

It is new since 141c8392. Before it those reads took about 0.3 s, and in 0.6.0 about 0.1 s.

**Fix.** Since [the wait was redefined](slow-login-sends-dead-token.md), requests wait out the second only of a token that differs from the present one. `unproved` stays set, since it still describes the API when a different token comes.

**Cost.** A request that gets a 401 while the same token is told again is not sent a second time with that token.

**Test.** `TestNoRequestWaitsOutTheSecondOfATokenThatIsGivenAgain` and [the case](../../../test/cases/proxy/one-unended-401-slows-later-renewals.py). The case goes by the clock, so it runs only by hand.
