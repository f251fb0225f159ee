# A JWT that is data was overwritten where a read ended

Status: fixed.

A tester of the proxy's fixes found 4 of 600 signed links in a long answer overwritten. It was what was left of [overwritten data](masking-overwrites-data.md).

**Cause.** A JWT that a read cut in two had claims that could not be read, and so counted as a token.

**Fix.** Such a JWT is held back until its claims have ended. We had thought that this needs a buffer with no bound. But no token has over 16 KiB, so longer claims are data.

**The same mistake elsewhere.** A token that a node was not told of is known by the `Bearer` or the prefix before it. A read could pass that on and hold the token back, which then went unmasked.
The two now stay together.

**Cost.** Up to 16 KiB more of an answer is delayed. **Test.** `TestAReadsEndDoesNotChangeWhatATokenIsTakenFor`.
