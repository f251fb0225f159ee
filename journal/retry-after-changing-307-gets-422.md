# A retry was led to a location that had not taken its key

**Found by** a tester of the proxy. Two copies of a request got 307s to different locations. The client followed the first, and its unchanged retry got 422, though the order had committed.

**Cause.** A retry was given [the latest location](retry-after-307-gets-422.md). The key's row has only a digest of the request that took it, which named no location.

**Fix.** A redirect is also noted under the digest that its follower will have. So the notes lead back from the key's row, along a chain and past any number of other redirects.
A request on that trail gets its own redirect again. A copy at another location walks back its own trail, and gets the redirect at which the two part.
Another body, or a location that nobody was given, has no trail and still gets 422.

We first planned to digest the retry's body once for each noted location. That needs a search along a chain, and misses all but the first 16.

**Cost.** Each keyed 307 or 308 digests its body again, and takes one more note, or two after some changes of the headers' lists. A `KEY_REUSED` takes a few more look-ups.

**What is left.** A follower that respells the URL, or changes a header that counts, has a digest that nobody foresaw. Its retry gets the latest location as before,
as test/cases/proxy/retry-after-respelled-307-gets-422.py shows. A row's digest cannot be made to ignore spelling, since an API may not.
The same goes for a redirect that an earlier release gave or whose settlement the sink had not confirmed, and for a proxy that a Go program embeds, whose stream leaves the row's digest out of a receipt.

**Test.** `TestEveryCopyIsLedToTheLocationThatTookItsKey` in guard/httpguard.

A tester of this fix found two more ways, both older than it. Neither fix was tried.

| script in test/cases/proxy | cause | a possible fix |
|---|---|---|
| copy-after-direct-answer-gets-422.py | The copy that took the key was served at the first URL, so it has no trail, and `moveTowards` never looks at the other copy's | Answer 424 with the receipt if the copy's own trail reaches the taker's digest |
| retry-after-looping-307-gets-422.py | `trailTo` reads only the latest move to each digest, which after a redirect to itself is the loop's | Walk all of a digest's notes |
