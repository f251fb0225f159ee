package edge_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/fault"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// balanced returns a gRPC connection that begins at the first edge, and is given the second whenever it dials again.
func (s *site) balanced() *grpc.ClientConn {
	var dials atomic.Int64
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		url := s.File.Edges[min(dials.Add(1)-1, 1)].URL
		return new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(url, "http://"))
	}
	conn := must(grpc.NewClient("passthrough:///fence", grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials())))
	s.t.Cleanup(func() { conn.Close() })
	must(apiv1.NewClusterClient(conn).GetMap(s.t.Context(), &apiv1.GetMapRequest{}))
	return conn
}

func TestGRPCCallersLeaveAnEdgeThatIsCutOff(t *testing.T) {
	t.Parallel()
	network := must(fault.StartProxy())
	t.Cleanup(func() { network.Close() })
	s := start(t, local.Spec{Edges: 2, PeerProxy: network.Address()})
	commit := &apiv1.CommitRequest{Token: localtest.Carrier(t, s.operator, "run", "payments"), Key: "k"}
	operator, agent := apiv1.NewAuthorityClient(s.balanced()), apiv1.NewSinkClient(s.balanced())
	batches := must(agent.Stream(t.Context()))
	network.Route(func(from, _ string) bool { return from != "edge-0" })

	localtest.Eventually(t, func() error {
		// The next receive says why a send has failed.
		_ = batches.Send(&apiv1.SinkBatch{Service: "payments", Calls: []*apiv1.SinkCall{{Id: 1, Commit: commit}}})
		answers, err := batches.Recv()
		if err != nil {
			batches = must(agent.Stream(t.Context()))
			return err
		}
		return reason.FromProto(answers.Answers[0].Error)
	})
	keyed := metadata.AppendToOutgoingContext(t.Context(), rpc.KeyHeader, "Bearer "+s.File.OperatorKey)
	localtest.Eventually(t, func() error {
		_, err := operator.Revoke(keyed, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: "run", Epoch: 1}}})
		return err
	})
}
