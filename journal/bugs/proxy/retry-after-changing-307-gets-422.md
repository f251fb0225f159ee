# A retry was led to a location that had not taken its key

Status: fixed.

**Found by** a tester of the proxy. Two copies of a request got 307s to different locations. The client followed the first, and its unchanged retry got 422, though the order had committed.

**Cause.** A retry was given [the latest location](retry-after-307-gets-422.md). The key's row has only a digest of the request that took it, which named no location.

**Fix.** A redirect is also noted under the digest that its follower will have. So the notes lead back from the key's row, along a chain and past any number of other redirects.
A request on that trail gets its own redirect again. A copy at another location walks back its own trail, and gets the redirect at which the two part.
Another body, or a location that nobody was given, has no trail and still gets 422.

We first planned to digest the retry's body once for each noted location. That needs a search along a chain, and misses all but the first 16.

**Cost.** Each keyed 307 or 308 digests its body again, and takes one more note, or two after some changes of the headers' lists. A `KEY_REUSED` takes a few more look-ups.

**Test.** `TestEveryCopyIsLedToTheLocationThatTookItsKey` in guard/httpguard.

Three more ways to the same 422 were [fixed later](copy-of-redirected-request-gets-422.md), with one rule.
