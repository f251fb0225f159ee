# Python and TypeScript clients with many idle connections could not leave a cut-off edge

Status: fixed.

**Found by** a tester of the fixes to edges. Behind a layer 4 balancer, a client that had made 150 calls at once got `UNAVAILABLE` for a revoke after 30 s, while the other edge was well.

**Cause.** The edge closed an HTTP connection only when it answered on it, so each retry used up just one of the pool's.

**Fix.** A cut-off edge closes its idle connections too, which serves every HTTP client. Both SDKs also drop a URL's idle connections after a server's error with `Connection: close`, since [an edge that is only partly cut off](edge-without-authority-keeps-callers.md) closes just the connection that fails.

**Cost.** A request that crosses the closing of its idle connection gets no answer, and so has an unknown outcome.

**Test.** test/cases/leads/sdks-idle-connections-stay-at-cut-off-edge.py.
