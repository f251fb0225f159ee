package control

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// partitionsBeside returns a new service's partitions: one for each that its neighbor began with, in the same log.
// A partition with a log of its own can take no tenant, so its members found a shared log beside it.
func (d *draft) partitionsBeside(add *apiv1.AddServiceRequest) ([]*apiv1.Group, error) {
	if len(add.Nodes) > 0 || add.Partitions != 0 {
		return nil, reason.Invalid.Errorf("a service has the nodes and the number of partitions of the one that it " +
			"is beside; leave both out")
	}
	neighbors, _ := topology.SplitAdded(d.partitionsOf(add.Beside))
	if len(neighbors) == 0 {
		return nil, reason.NotFound.Errorf("no service is named %.60q; `rootfence status` shows them", add.Beside)
	}
	name, lastID := add.Service.Name, d.lastGroupID()
	groups := make([]*apiv1.Group, len(neighbors))
	for i, neighbor := range neighbors {
		if neighbor.Founders != nil && d.service(name) == nil {
			return nil, reason.Unavailable.Errorf("%s has not started yet; try again once it has", neighbor.Name)
		}
		g := proto.CloneOf(neighbor)
		g.Id, g.Name, g.Service = lastID+1+uint32(i), fmt.Sprintf("%s.%d", name, i), name
		g.Leaving = nil
		if g.Log = cmp.Or(g.Log, g.Id); g.Log == g.Id {
			g.Founders, g.FormerMembers = slices.Clone(g.Members), nil
		}
		groups[i] = g
	}
	return groups, nil
}
