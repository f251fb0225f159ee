package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// The root "held" has a permit open, so its certificate is still missing when its shard's leader is paused.
func TestCertificatesComeOnceEachThroughAPausedLeader(t *testing.T) {
	t.Parallel()
	const others = 300
	f := startFleet(t, local.Spec{Shards: 1, Services: []local.Service{{Name: "custom", External: true}}}, "tickets")
	token := localtest.Carrier(t, f.Client, "held", "custom")
	sink := f.Sink("custom", client.Options{})
	admitted := must.Get(sink.Admit(f.ctx, &apiv1.AdmitRequest{
		Token: token, Key: "k", Holder: "h", PayloadDigest: make([]byte, 32),
	}))
	epochs := []*apiv1.RootEpoch{{Root: "held", Epoch: 1}}
	for i := range others {
		epochs = append(epochs, &apiv1.RootEpoch{Root: fmt.Sprint("other", i), Epoch: 1})
		must.Get(f.CreateRoot(f.ctx, &apiv1.CreateRootRequest{Root: epochs[i+1].Root, Services: []string{"tickets"}}))
	}
	ignore := func(*apiv1.StreamedCertificate) error { return nil }
	for want, epoch := range map[reason.Reason]*apiv1.RootEpoch{
		reason.Invalid: run, reason.NotFound: {Root: "nobody", Epoch: 1},
	} {
		if err := f.Certificates(f.ctx, []*apiv1.RootEpoch{epoch}, ignore); !errors.Is(err, want) {
			t.Errorf("%v got %v", epoch, err)
		}
	}
	_, err := f.Revoke(f.ctx, &apiv1.RevokeRequest{Roots: epochs, WaitMs: new(uint32(0))})
	if !errors.Is(err, reason.Pending) {
		t.Fatal(err)
	}

	leader := f.shardLeader(t)
	var mu sync.Mutex
	got := map[string]string{}
	must.Get(0, f.Certificates(f.ctx, epochs, func(c *apiv1.StreamedCertificate) error {
		mu.Lock()
		defer mu.Unlock()
		if got[c.Root] != "" {
			t.Errorf("%s came twice", c.Root)
		}
		if got[c.Root] = string(c.Envelope); len(got) != others {
			return nil
		}
		must.Get(0, f.cluster.Pause(leader))
		_, err := sink.Settle(f.ctx, &apiv1.SettleRequest{Permit: admitted.Permit, Outcome: "committed"})
		return err
	}))
	for _, e := range epochs {
		if want := must.Get(f.GetCertificate(f.ctx, e)); got[e.Root] != want.Envelope || !want.Final {
			t.Fatalf("the certificate of %s is %.100q, not %.100q", e.Root, got[e.Root], want.Envelope)
		}
	}
	full := errors.New("the disk is full")
	err = f.Certificates(f.ctx, epochs, func(*apiv1.StreamedCertificate) error { return full })
	if !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
}

func (f *fleet) shardLeader(t *testing.T) string {
	answer := must.Get(f.Cluster(client.Options{}).GetMap(f.ctx, &apiv1.GetMapRequest{}))
	m := must.Get(topology.New(answer.Map))
	leader := m.Node(topology.NodeID(answer.Leaders[uint32(m.Shards[0].ID)]))
	if leader == nil {
		t.Fatal("the shard has no leader, just after a revoke")
	}
	return leader.Name
}
