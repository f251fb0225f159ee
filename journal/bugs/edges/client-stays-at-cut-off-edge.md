# Behind a balancer, a Go client stayed at a cut-off edge

Status: fixed in part.

**Found by** a tester of edges. Behind the manual's nginx, a revoke ended as `UNAVAILABLE` after 40 s, while the other edge was well.

**Cause.** The client only moved among URLs, and it had one. The balancer left the open connection alone, and the edge still answered pings.

**Fix.** An edge that has not reached the cluster for 5 s ends each connection once its calls are answered: with `GoingAway` for frames, and with `Connection: close` for HTTP (internal/server/edge/dismiss.go). Having the client dial again was rejected. A client cannot tell a cut-off edge from one service that is down, so a whole fleet would shake hands every second at sound edges.

**Cost.** A caller with one URL needs about 6 s to move. While every edge is cut off, callers keep reconnecting.

**Still open.** By reading, the edge does not end gRPC connections, so a caller that uses gRPC still needs a balancer that closes them.

**Test.** test/cases/edges/client-stays-at-cut-off-edge.py.
