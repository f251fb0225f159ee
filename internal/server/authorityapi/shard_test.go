package authorityapi

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// steadyShard is the map of one shard and the service mail, for callers that play that shard's leader.
type steadyShard struct{ layout *topology.Map }

func (s *steadyShard) Map() *topology.Map                        { return s.layout }
func (s *steadyShard) LeaderOf(topology.GroupID) topology.NodeID { return 1 }

func newSteadyShard() *steadyShard {
	layout := proto.CloneOf(replicatest.Map(1, 1, 1).Proto)
	layout.ClusterVersion, layout.Services = uint32(topology.HighestVersion), []*apiv1.Service{{Name: "mail"}}
	layout.Groups = append(layout.Groups, &apiv1.Group{
		Id: 9, Name: "mail.0", Kind: topology.KindSink, Service: "mail", LastSlot: uint32(ident.LastSlot),
		Members: []uint64{1},
	})
	return &steadyShard{must.Get(topology.New(layout))}
}
