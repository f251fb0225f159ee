# A 303 and then a 307 gave `KEY_REUSED`

Status: fixed.

**Found by** a tester of the proxy. An order was made, and the read at the end of its redirects got 422.

**Cause.** Only a 301, 302 or 303 gave the next read a key of its own.

**Fix.** A 307 or 308 to such a read does too. Other nodes learn of it from [a note at the sink](retry-after-307-gets-422.md).

**Test.** `TestAKeyIsKeptThroughMixedRedirectsAndIntoAJob` in guard/httpguard.
