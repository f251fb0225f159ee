package client

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func (n *fakeNode) SetService(context.Context, *apiv1.SetServiceRequest) (*apiv1.SetServiceResponse, error) {
	n.calls.Add(1)
	return &apiv1.SetServiceResponse{}, nil
}

func TestNoServiceIsChangedInAClusterBelowTheLowestVersion(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	reach := func(version topology.Version) {
		m := proto.CloneOf(f.current.Load())
		m.Version, m.ClusterVersion = m.Version+1, uint32(version)
		f.current.Store(m)
	}
	refused := func(_ any, err error) {
		t.Helper()
		if reason.Of(err) != reason.Invalid || !strings.Contains(err.Error(), "needs cluster version 7") {
			t.Errorf("got %v", err)
		}
	}
	cluster := c.Cluster(Options{})
	for version := topology.ThirdVersion; version < topology.LowestVersion; version++ {
		reach(version)
		refused(cluster.SetService(patient(t), &apiv1.SetServiceRequest{}))
		refused(cluster.Declare(patient(t), &apiv1.DeclareRequest{}))
		refused(cluster.AddService(patient(t), &apiv1.AddServiceRequest{}))
	}
	for _, n := range f.nodes {
		if n.calls.Load() > 0 {
			t.Errorf("a change was sent to %s", n.name())
		}
	}
	reach(topology.LowestVersion)
	if _, err := cluster.SetService(patient(t), &apiv1.SetServiceRequest{}); err != nil {
		t.Errorf("just after the version rose, it got %v", err)
	}
}
