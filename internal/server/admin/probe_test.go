package admin

import (
	"log/slog"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

const (
	authorityNode topology.NodeID = 2
	sinkNode      topology.NodeID = 4
)

// idleServer is authority-0 of a cluster with one service. It only receives.
func idleServer(t *testing.T) *Server {
	plan := must.Get(config.Generate(config.Description{
		DataDir: "data", Machines: []config.Machine{{Host: "127.0.0.1"}},
		Services: []config.ServiceDescription{{Name: "s"}},
	}))
	cache := must.Get(
		control.NewCache(control.InitialState(plan.Map, access.NewKey()), t.TempDir(), topology.HighestVersion),
	)
	peers := access.Peers{Map: cache.Map, Certified: func(topology.NodeID) []string { return nil }}
	return New(Config{Self: 1, Cache: cache, Peers: peers, Log: slog.New(slog.DiscardHandler)})
}

func frameOf(probe *pb.Probe) []byte {
	return append([]byte{frameTag, frameVersion}, must.Get(proto.Marshal(probe))...)
}

func TestOnlyAnAuthorityNodeIsBelievedAboutTheState(t *testing.T) {
	for from, believed := range map[topology.NodeID]bool{authorityNode: true, sinkNode: false, 99: false} {
		s := idleServer(t)
		state := proto.CloneOf(s.config.Cache.State())
		state.Version++
		s.Receive(from, frameOf(&pb.Probe{Version: state.Version, State: state}))
		if adopted := s.config.Cache.State().Version == state.Version; adopted != believed {
			t.Errorf("the state from node %d was adopted: %t", from, adopted)
		}
	}
}

func TestANodeAnswersOnlyForItself(t *testing.T) {
	s, answers := idleServer(t), make(chan question, 1)
	s.surveys.Store(uint64(7), answers)
	partition := uint32(s.config.Cache.Map().Partitions("s")[0].ID)
	s.Receive(sinkNode, frameOf(&pb.Probe{Nonce: 7, Status: &apiv1.NodeStatus{
		Id:   uint64(authorityNode),
		Name: "authority-1",
		Replicas: []*apiv1.ReplicaStatus{
			{Group: uint32(topology.Control), Node: "authority-1"},
			{Group: partition, Node: "s-1"},
		},
	}}))
	want := &apiv1.NodeStatus{
		Id:       uint64(sinkNode),
		Name:     "s-0",
		Replicas: []*apiv1.ReplicaStatus{{Group: partition, Node: "s-0"}},
	}
	if got := (<-answers).probe.Status; !proto.Equal(got, want) {
		t.Errorf("the answer counts as %v", got)
	}
}
