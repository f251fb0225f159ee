# The protected clients refused the URL of a proxy at a development edge

Status: fixed.

**Found by** a tester of edges. `ProtectedHTTP` refused `http://crm.localhost:PORT`, which the manual gives, as plain text off loopback.

**Cause.** All three SDKs took only the exact name `localhost` for loopback.

**Fix.** A proxy's URL may have a name under `localhost`. DNS or `HTTP_PROXY` could lead such a name off the machine, so Go and Python connect to `localhost` itself, and send the name only as the `Host` header. Node's `fetch` cannot do that, so the TypeScript SDK first checks that the name resolves only to loopback.

**Test.** test/cases/edges/protected-client-refuses-dev-edge.py, and each SDK's tests of its protected client.
