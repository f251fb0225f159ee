package operator

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fakenode"
	"github.com/rootfence/rootfence/test/must"
)

// hastyNode acknowledges and streams well. Asked by itself, it has only a provisional certificate, or none.
type hastyNode struct {
	apiv1.UnimplementedAuthorityServer
	apiv1.UnimplementedClusterServer
	url string
}

func (n hastyNode) GetMap(context.Context, *apiv1.GetMapRequest) (*apiv1.GetMapResponse, error) {
	return &apiv1.GetMapResponse{Node: 1, Leaders: map[uint32]uint64{1: 1}, Map: &apiv1.ClusterMap{
		ClusterId: "c", Version: 1, Nodes: []*apiv1.Node{{Id: 1, Name: "n1", Url: n.url}},
		Groups: []*apiv1.Group{{Id: 1, Kind: "authority", LastSlot: uint32(ident.LastSlot), Members: []uint64{1}}},
	}}, nil
}

func (hastyNode) Revoke(_ context.Context, r *apiv1.RevokeRequest) (*apiv1.RevokeResponse, error) {
	state := &apiv1.Revocation{Root: r.Roots[0].Root, Epoch: record.Epoch, Acknowledged: true}
	return &apiv1.RevokeResponse{Revocations: []*apiv1.Revocation{state}}, nil
}

func (n hastyNode) RevokeAndCertify(r *apiv1.RevokeRequest, s apiv1.Authority_RevokeAndCertifyServer) error {
	return s.Send(&apiv1.RevokeEvent{
		Revocations: must.Get(n.Revoke(s.Context(), r)).Revocations,
		Certificate: &apiv1.StreamedCertificate{Root: r.Roots[0].Root, Epoch: record.Epoch, Envelope: []byte("final")},
	})
}

func (hastyNode) GetCertificate(_ context.Context, r *apiv1.RootEpoch) (*apiv1.GetCertificateResponse, error) {
	if r.Root == "run-0" {
		return nil, reason.NotFound.Errorf("there is no such root")
	}
	return &apiv1.GetCertificateResponse{Envelope: "provisional"}, nil
}

func TestEveryOrderShowsAnAcknowledgedRootWithoutAFinalCertificate(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	node := hastyNode{url: "http://" + listener.Addr().String()}
	server := fakenode.New(t, nil)
	apiv1.RegisterAuthorityServer(server, node)
	apiv1.RegisterClusterServer(server, node)
	server.Serve(listener)
	c := must.Get(client.New(t.Context(), client.Config{URLs: []string{node.url}, Key: "secret"}))
	defer c.Close()

	for i := range 4 {
		events := make(chan Event, 16)
		order := &task{
			Order: Order{Roots: []string{fmt.Sprint("run-", i)}}, client: c,
			now: func() record.Time { return 0 }, report: func(e Event) { events <- e },
		}
		order.run(t.Context())
		close(events)
		shown := false
		for e := range events {
			shown = shown || e.Kind == FetchFailed
		}
		if !shown {
			t.Errorf("nothing was reported for %v", order.Roots)
		}
	}
}
