package authority

import (
	"slices"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// reportUse goes by the reserve, which keeps room at a partition for each root that reaches it and is not final.
func (r *admitter) reportUse(request *pb.GetServiceUse, reply replica.Answer[*pb.ServiceUse]) {
	r.leader.Read(func() {
		isOwed := func(g *topology.Group) bool { return r.reserve.FenceBytes[uint32(g.ID)] > 0 }
		reply(&pb.ServiceUse{Reached: slices.ContainsFunc(r.leader.Map().Partitions(request.Service), isOwed)}, nil)
	})
}
