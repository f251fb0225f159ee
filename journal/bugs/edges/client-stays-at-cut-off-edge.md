# Behind a balancer, a Go client stayed at a cut-off edge

Status: fixed.

**Found by** a tester of edges. Behind the manual's nginx, a revoke ended as `UNAVAILABLE` after 40 s, while the other edge was well.

**Cause.** The client only moved among URLs, and it had one. The balancer left the open connection alone, and the edge still answered pings.

**Fix.** An edge that has not reached the cluster for 5 s ends each connection once its calls are answered: with `GoingAway` for frames, and with `Connection: close` for HTTP (internal/server/edge/dismiss.go). Having the client dial again was rejected. A client cannot tell a cut-off edge from one service that is down, so a whole fleet would shake hands every second at sound edges.

**Cost.** A caller with one URL needs about 6 s to move. While every edge is cut off, callers keep reconnecting.

**gRPC.** The first fix left those connections open, since grpc-go can drain only a whole server. The edge now writes a `GOAWAY` between two of grpc-go's frames (internal/wire/rpcserver/goaway.go), and ends a stream of batches once its calls are answered. A batch that crosses that end has an unknown outcome.

**Test.** test/cases/edges/client-stays-at-cut-off-edge.py, and `TestGRPCCallersLeaveAnEdgeThatIsCutOff`.
