# A request's own token reached the API in its body

Status: fixed.

**Found by** a tester of the proxy. A client repeated its key in its form. At an observed service, a revoked token in a compressed form passed as unfenced.

**Cause.** A fenced request's body was not searched, and an unfenced one was searched without being decoded.

**Fix.** A fenced request is refused if its body, or the decoded content of its form or JSON, has its own token. Another carrier's token passes. An unfenced request with gzip or deflate is stored and searched before it is sent.

**Cost.** Each body is searched once more, and a compressed unfenced upload no longer streams.

**Tests.** `TestATokenInAFormDoesNotReachTheAPI` in guard/httpguard, and test/cases/proxy/token-in-body-reaches-api.py.
