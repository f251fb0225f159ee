package sinkapi

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// listingLeader leads a service's one partition, which has a due permit for each reference.
type listingLeader struct {
	m    *topology.Map
	refs []string
}

const leaderID topology.NodeID = 4

func (l listingLeader) Map() *topology.Map                      { return l.m }
func (listingLeader) LeaderOf(topology.GroupID) topology.NodeID { return leaderID }

func (l listingLeader) Call(_ topology.GroupID, _ proto.Message, _ replica.CallOptions, done replica.Reply) {
	id := permitid.ID{Cluster: l.m.Proto.ClusterId, Service: "api", Attempt: 1}
	id.Carrier = must.Get(ident.ParseCarrier("run/1/1"))
	page := &pb.PermitPage{}
	for _, ref := range l.refs {
		page.Permits = append(page.Permits, &apiv1.Permit{Permit: id.String(), ExternalRef: ref})
	}
	done(page, nil)
}

func mapWithOnePartition() *topology.Map {
	plan := must.Get(config.Generate(config.Description{
		DataDir: "data", Machines: []config.Machine{{Host: "127.0.0.1"}},
		Services: []config.ServiceDescription{{Name: "api", External: true, Partitions: 1}},
	}))
	return must.Get(topology.New(plan.Map))
}

func TestOnlyAPartitionsLeaderGetsItsDuePermits(t *testing.T) {
	refs := []string{"", "202 Accepted: /jobs/7"}
	leader := listingLeader{mapWithOnePartition(), refs}
	for self, want := range map[topology.NodeID][]string{leaderID: refs, leaderID + 1: nil} {
		h := &hosted{name: "api", server: &Server{config: Config{Caller: leader, Self: self}}}
		var got []string
		for _, p := range must.Get(h.ListPermits(t.Context(), &apiv1.ListPermitsRequest{DueOnly: true})).Permits {
			got = append(got, p.ExternalRef)
		}
		if !slices.Equal(got, want) {
			t.Errorf("node %d gets %q, want %q", self, got, want)
		}
	}
}
