# Python and TypeScript clients with many idle connections still cannot leave a cut-off edge

Status: open.

**Found by** a tester of the fixes to edges. No fix has been tried.

**Kind.** Hang; the revoke is never made. A gap in 82e97abb, and no regression.

**Promise.** Docs/edges.md: an edge that has been cut off for 5 s closes its callers' connections.

**Trigger.** A layer 4 balancer that leaves open connections alone. The client has made 150 `CreateRoot` calls at once. Its edge is cut off, and 8 s later it revokes.

**Seen.** Every run, in both SDKs: UNAVAILABLE after 30 s, with the root live and no connection to the other edge. With one idle connection, the revoke is acknowledged at once.

**Cause.** `closingWhileCutOff` closes a connection of net/http only when it answers on it. Idle ones stay open, so each retry uses up just one of the pool's.

**A fix to try.** Close net/http's idle connections too, as `Server.SetKeepAlivesEnabled(false)` does. Or have the SDKs drop a URL's idle connections after an UNAVAILABLE with `Connection: close`.

**Test.** test/cases/leads/sdks-idle-connections-stay-at-cut-off-edge.py, which is expected to fail.
