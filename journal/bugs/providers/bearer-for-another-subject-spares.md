# A 204 spared a person's roots, if its token had got a 503 for someone else

Status: fixed.

**Found by** a tester of the fixes to providers' retries. A Global Token Revocation about Ada got 503. Bob then got six roots. A request about Bob with the same token got 204, and all six went on.

**Cause.** [The bound](signal-retry-takes-later-roots.md) of a bearer token was kept under the token alone. Only a claim ties the token to one subject, and a failed delivery stores its bound also if the claim never landed.

**Fix.** The bound is kept under the token and the subject's labels, as the claim is. The other keys of bounds were read again: an event's covers its `jti`, types and subjects, and an unchecked delivery's its exact token and body.

**Cost.** A bound that an earlier build stored for a bearer token is not found, so a retry across that upgrade also revokes later roots. No release stored one.

**Test.** `TestABearerTokensBoundIsOnlyForItsSubject`.
