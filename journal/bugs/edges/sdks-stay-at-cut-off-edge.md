# Behind a balancer, the Python and TypeScript clients stayed at a cut-off edge

Status: fixed.

**Found by** a tester of the SDKs behind a layer 4 balancer. Both retried a revoke on one connection for 30 s.

**Cause.** They keep a connection after `UNAVAILABLE`, and only move among URLs.

**Fix.** The edge closes the connection, as [the Go client's entry](client-stays-at-cut-off-edge.md) describes. The SDKs did not change.

**Cost.** The move takes about 6 s.

**Test.** test/cases/leads/sdks-stay-at-cut-off-edge.py.
