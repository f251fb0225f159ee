# A JWT that is data is still overwritten where a read ends

A tester of the proxy's fixes found 4 of 600 signed links in a long answer overwritten. It is what is left of [overwritten data](masking-overwrites-data.md).

**Cause, by reading.** A JWT that a read cuts in two has claims that cannot be read, and so counts as a token.

**Open.** No fix was tried. Holding such a match back until it is whole needs a buffer with no bound but the JWT's length. test/cases/proxy/jwt-data-masked-at-a-read.py shows it.
