# The retry of a redirected request got `KEY_REUSED` once its root was archived, or if its location was long

Status: fixed.

**Found by** a tester of the proxy's redirects. A request followed a 307 and committed, its root left for the archive, and the unchanged retry went to another node. 0.4.0 answers the same.
So it went, with no archive, after a location of over 2 KiB.

**Cause.** A proxy that found no location took the request for one that had never been redirected. [The location is kept out of the archive](../secrets/redirect-query-in-archive.md), and a long one was neither kept nor noted.

**Fix.** Every redirect is noted, and its row keeps a location of any length that a header can have. If the note is there and the location is not, the retry gets `ANSWER_UNAVAILABLE` with the key's outcome and receipt.
Any other retry at an archived root gets that too. It is not given the key's answer, since nothing then proves that the key's request was the one at the location. The error says whose receipt it is.

**Cost.** A long location now takes the note's log entry, and its length in a row.

**Test.** `TestARetryGetsALongRedirectAgainAndItsReceiptOnceThatIsArchived` in guard/httpguard.
