package sinkapi

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/externalref"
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

func TestDuringAnUpgradeEveryProxyGetsTheJobsThatAnOldLeaderCannotFollow(t *testing.T) {
	withQuery := externalref.WithPrivate(externalref.Job+"/jobs/7", "?api-version=1")
	refs := []string{"", externalref.UnfollowedJob, withQuery, externalref.HelpersLeft}
	for _, c := range []struct {
		version topology.Version
		self    topology.NodeID
		want    []string
	}{
		{topology.ThirdVersion, leaderID + 1, []string{withQuery}},
		{topology.FourthVersion, leaderID + 1, []string{withQuery}},
		{topology.FourthVersion, leaderID, refs},
		{topology.FifthVersion, leaderID + 1, nil},
		{topology.FifthVersion, leaderID, refs},
	} {
		plan := must.Get(config.Generate(config.Description{
			DataDir: "data", Machines: []config.Machine{{Host: "127.0.0.1"}},
			Services: []config.ServiceDescription{{Name: "api", External: true, Partitions: 1}},
		}))
		plan.Map.ClusterVersion = uint32(c.version)
		leader := listingLeader{must.Get(topology.New(plan.Map)), refs}
		server := &Server{config: Config{Caller: leader, Self: c.self, Handled: []string{"api"}}}
		h := &hosted{name: "api", server: server}
		var got []string
		for _, p := range must.Get(h.ListPermits(t.Context(), &apiv1.ListPermitsRequest{DueOnly: true})).Permits {
			got = append(got, p.ExternalRef)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("at version %d, node %d gets %q, want %q", c.version, c.self, got, c.want)
		}
	}
}
