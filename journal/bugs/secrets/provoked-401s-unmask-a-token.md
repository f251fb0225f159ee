# An agent could push a valid OAuth token out of the mask

Status: fixed.

Found by reading the proxy. Each 401 brought a new token, and only so many are masked. An agent that could provoke 401s could then have an older one quoted.

**Fix.** A node that has 8 tokens that have not expired renews only on schedule.

**Cost.** After 8 such 401s, a token that the issuer really withdraws is not replaced before half of its life is over.

**Test.** `TestProvoked401sPushNoValidTokenOutOfTheMask`.
