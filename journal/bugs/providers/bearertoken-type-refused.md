# An OAuth token of the type BearerToken failed every request

Status: fixed.

A tester who followed the guides used a token endpoint that spells the type so. The proxy took only `Bearer`, and now takes both.

**Cost.** None. **Test.** `TestProvoked401sPushNoValidTokenOutOfTheMask` gets such tokens.
