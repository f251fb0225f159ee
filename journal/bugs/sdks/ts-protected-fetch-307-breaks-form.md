# `protectedFetch` corrupted a form after a 307 or 308

Status: fixed.

**Found by** a tester of the clients, whose upload got 400 `INVALID` from the proxy after a redirect for a trailing slash.

**Cause.** The second request kept the first one's `Content-Type`, while its `FormData` was encoded anew with another boundary.

**Fix.** That header is dropped before the next request, unless the caller set it. It costs nothing.

**Test.** "A form that is sent again after a 307 has the boundary that its header names" in sdk/typescript/test/protected.test.ts.
