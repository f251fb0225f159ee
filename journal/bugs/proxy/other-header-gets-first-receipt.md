# A request with one more header got another request's receipt

Status: fixed.

**Found by** a tester of the proxy. Under a used key, a payout with `Stripe-Account` was told that it was committed, although the API never got it.
The first request had no such header, and its answer was too long to keep.

**Cause.** A reused key is looked up again without its headers, which is how versions 1 and 2 digested it. A row counted as theirs unless its kept answer
showed otherwise, so every row with no answer did. A header that is not allowed was left out of the digest, with the same result for any answer.

**Fix.** The row must show that it is that old, by the form of its answer. A header that is refused is part of the digest.

**Cost.** A true retry of a request from version 1 or 2 gets 422 in place of 424, if it has such a header and its answer was not kept.

**Test.** `TestARequestWithAnotherHeaderNeverGetsTheFirstReceipt` in guard/httpguard.
