# The upgrade stopped one of two services that shared an OAuth client

Status: fixed.

**Found by** a tester of the proxy's fixes. One service got 503 once its token expired. With a new client it served, but its earlier job held a revoke.

**Cause.** [The refusal of a shared client](sibling-service-shows-oauth-token.md) met a setup that release 0.6.0 allowed, and also refused the token for the job's poll.

**Fix.** The refusal is removed. The control group gives each service the fingerprints of the other's tokens, and the proxy withholds an answer that has one of those tokens.

**Cost.** Each new token waits a second, and the proxy searches every answer for the others.

**Rejected.** Withholding every word of a token's length would stop an API whose ids look like its tokens.

**Test.** [The case](../../../test/cases/proxy/upgrade-stops-service-with-shared-client.py), and `TestServicesHearOfEachOthersValidTokens`.
