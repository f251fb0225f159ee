# An edge that reached the sinks but no authority kept its callers, so their revokes were not made

Status: fixed.

**Found by** a tester of the fixes to edges. A partition left one edge with the sinks, and the other with the authority. Behind the manual's nginx, a Go client's revoke ended as `UNAVAILABLE` after 40 s, with the root live.

**Cause.** An edge is ready while it reaches the leader of any group, and only an edge that was not ready sent callers away.

**Fix.** An edge ends a connection whose calls with an API key have kept failing for 2 s (internal/server/edge/dismiss.go). The balancer then chooses again.

**What was set aside.** The edge cannot tell this partition from an authority that is down for everyone. If it stopped being ready, such an outage would stop all effects too. If it sent away callers that have only tokens, a whole fleet would keep shaking hands.

**Cost.** While a group is down, a caller that keeps asking it with an API key reconnects every few seconds. A balancer that chooses the same edge again costs the revoke another 2 s or more each time.

**Test.** test/cases/edges/edge-without-authority-keeps-callers.py.
