# After a HEAD has met the 401, a 401 with no proved end leaves other roots' permits open

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services used OAuth, and an API ended its sessions early. Its 401s had no length, and ended only with their connections. The first request to meet one was a HEAD. Another root's write was then sent with the dead token after 250 ms. Its permit stayed open, and its root's revoke stayed pending. With a GET in place of the HEAD, that write waits and commits.

**Cause.** `RoundTripIf` sets `unproved` by `EndIsProved`, which is true of every answer to HEAD, also of one whose headers show that another method's body would have no length.

It is new since 0.6.0, where that write gets the new token and commits if the last token is over a second old. The fix of 141c8392 does not reach it.

**Fix.** A 401 to HEAD is judged by its headers, as one to GET is.

**Cost.** Some servers give a length or chunks to every method but HEAD, and the proxy cannot tell them from this API. There, a HEAD that provokes a 401 delays the proxy's other calls by about a second, until the proxy has 8 valid tokens.

**Test.** `TestARejectionSaysWhetherItsEndWasProved` and [the case](../../../test/cases/proxy/heads-401-strands-later-calls.py). The case goes by the clock, so it runs only by hand.
