# A retry through a 307 with brackets got 422 from Python's clients

Status: fixed. [The proxy now follows a 307 itself](../../proxy-follows-307.md).

**Found by** a tester of [the fix that gives no request another's receipt](other-request-told-committed.md). With four real clients and 34 locations, that fix turned 28 of 272 retries from 201 into 422.

**Cause.** Hops are joined by the digest that the follower will have, and the proxy did not foresee that requests and urllib3 encode brackets, or that clients drop an empty query. Until that fix a looser rule hid the gap.
The same gap let a request that never ran be told `committed`, when another followed such a location.

**Fix.** The proxy foresees those spellings too. A location with none of these signs costs no more notes.

**Until that later fix.** Locations that are not valid, such as with a raw space or a stray `%`, and a last `;` or `%2e%2e`. In the middle of a chain, those retries got 201 before that fix, and get 422 now. A 422 was judged better than another request's receipt.

**Test.** `TestALocationsSpellingsAreThoseOfCommonClients`. test/cases/proxy/oddly-spelled-hop-gets-422.py shows what remains.
