# A copy of a redirected request got `KEY_REUSED`, though its effect had happened

Status: fixed. [The proxy now follows a 307 itself](../../proxy-follows-307.md).

**Found by** testers of the proxy's redirects, in four ways: the API served one copy and redirected another, a location redirected to itself, a client respelled a location, and copies raced.

**Cause.** The first three had one. The proxy looked for a single path of redirects to the request that took the key, along only the latest note of each. If it found none, it guessed the latest location or answered 422.
The fourth was the sink's. Its leader answers `IN_PROGRESS` while a key's permit is open with another payload, since that permit may fail. Two admissions that it proposed together met only in the log, which answered `KEY_REUSED`.

**Fix.** Two requests are copies if the key's redirects lead to both from one request. The proxy reads all the notes that lead to each.

| the request | gets |
|---|---|
| is on the way to the one that took the key | its redirect on the shortest way |
| is another copy | the key's answer |
| may be a copy: the taker has a digest that nobody foresaw, at a path to which changing locations led | 424, with the key's outcome and receipt |
| is none | 422 |

A location is also noted as the usual clients respell it.
The sink now decides the open permit's case in one place. That changes an answer and no state, so it needs no cluster version.

**Rejected.** Taking any two redirected requests with one body for copies needs no search. But an API that redirects every path would then give `/orders/2/cancel` the answer of `/orders/1/cancel`.
Trying the respellings only against the taker's digest passed the scripts, and failed under load: a respelled hop in the middle broke the trail.

**Cost.** A keyed 307 or 308 takes one more note, and one for each other spelling. A `KEY_REUSED` takes a few more look-ups, and a retry reads up to 16 notes for each hop.

**Limits.** A follower that changes a header that counts is another request. So is one whose location differs from the taker's only in an unusual spelling, since a row's digest cannot tell that from another body. Such a spelling in the middle of a chain of changing locations hides the copies before it, as test/cases/proxy/oddly-spelled-hop-gets-422.py shows.
That would take a redirect's row that also names its own request's path.
A redirect has no note if an earlier release gave it, or the sink had not confirmed its settlement.

**Tests.** `TestNoCopyOfARedirectedRequestGetsKeyReused` in guard/httpguard, and `TestAKeyIsNotReusedWhileItsPermitMayStillFail` in internal/core/sink.
