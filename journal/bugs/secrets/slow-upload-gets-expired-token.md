# An upload that outlasted an OAuth token got 401 on every try

Status: fixed.

**Found by** a tester of the proxy. Three tries of 8 s each failed with tokens of 6 s.

**Cause.** The credential was taken before the body was read.

**Fix.** The present credential is taken after the body has arrived and before each redirect, and the permit is bound to that one. If it sets other headers than the request was checked against, the request gets `STALE_VIEW`.

**Cost.** One more look at the keeper for a request with a body.

**Tests.** `TestACallThatHasWaitedIsSentWithThePresentCredential` in guard/httpguard, and test/cases/proxy/slow-upload-gets-expired-token.py.
