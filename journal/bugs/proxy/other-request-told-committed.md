# A redirected request that never ran was told `committed`

Status: fixed. [The proxy now follows a 307 itself](../../proxy-follows-307.md).

**Found by** a tester of the proxy's redirects. A request got a 307 and did not follow it. Another with the same key committed. The first one's retry got its 307 again, with the other's outcome and receipt.

**Cause.** When the notes did not join the two, the proxy still replayed the request's last redirect, in case a note was missing.

**Fix.** That redirect is replayed only if it leads to the request that took the key, through redirects that the proxy knows, or if the way to that request is lost. Otherwise the answer is 422.
Asking only whether the taker was foreseen would not do, since one that the API served directly is not.

**Cost.** A client that changes a header that counts, or spells a location oddly, in the middle of a chain now gets 422 on a retry even if the locations never change. Nothing tells it from another request.

**Limits.** A request with another body that is sent straight to the first one's location looks like a follower that changed a header. The first is then still given its receipt. So it is, with a 424, once the root is archived.
A row has one digest for all of a request, so the two cannot be told apart. test/cases/proxy/other-body-at-location-told-committed.py shows it.

**Test.** `TestARedirectedRequestThatNeverRanGetsNoOthersReceipt` in guard/httpguard.
