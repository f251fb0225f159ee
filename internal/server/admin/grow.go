package admin

import (
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// GrowService implements apiv1.ClusterServer.
func (s *Server) GrowService(ctx context.Context, request *apiv1.GrowServiceRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_GrowService{GrowService: request}}
	return s.changeMap(ctx, change, func(c *cluster) error {
		before := s.config.Cache.State()
		after, _, err := control.Decide(before, change, time.Time{})
		if err != nil {
			return err
		}
		m, err := topology.New(after.Map)
		if err != nil {
			return err
		}
		return c.checkGrowth(m, request.Service, len(after.Map.Groups)-len(before.Map.Groups))
	})
}

// checkGrowth looks at the nodes of the last partitions that a map gives the service, which are new.
// A partition cannot be removed, so each of them must be known to be able to open it.
func (c *cluster) checkGrowth(m *topology.Map, service string, added int) error {
	partitions := m.Partitions(service)
	had := len(partitions) - added
	for _, g := range partitions[had:] {
		for _, name := range names(m, g.Members) {
			switch n := c.nodes[name]; {
			case n == nil:
				return reason.Unavailable.Errorf("node %s does not answer, and a new partition needs all of its nodes "+
					"to start; bring it back, or name other nodes with --node", name)
			case c.unfitForMore(name) != "":
				return reason.Unavailable.Errorf("node %s %s, and a new partition needs all of its nodes to start; "+
					"mend that, or name other nodes with --node", name, c.unfitForMore(name))
			case !slices.Contains(n.Services, service):
				return reason.Invalid.Errorf("node %s lacks the configuration and keys for %s; "+
					"`rootfence node add --like` makes a node that has them", name, service)
			case had == 1 && !g.External && !slices.Contains(n.PartitionableServices, service):
				return reason.Invalid.Errorf("the roots of %s may share state, which a second partition would "+
					"not see; if they share none, have its code implement service.Partitionable, "+
					"and restart node %s with that", service, name)
			}
		}
	}
	return nil
}
