package admin

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// RemoveService implements apiv1.ClusterServer.
func (s *Server) RemoveService(ctx context.Context, request *apiv1.RemoveServiceRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_RemoveService{RemoveService: request}}
	return s.changeMap(ctx, change, func(*cluster) error {
		return s.checkRemovable(ctx, s.config.Cache.Map(), request.Service)
	})
}

// checkRemovable refuses while a root can reach the service, or a permit may need its resolver.
func (s *Server) checkRemovable(ctx context.Context, m *topology.Map, service string) error {
	unanswered := func(g *topology.Group, err error) error {
		return reason.Unavailable.Errorf("%s cannot say whether %s is still in use: %v", g.Name, service, err)
	}
	question := &pb.GetServiceUse{Service: service}
	for _, shard := range m.Shards {
		reach, err := control.Ask(ctx, s.config.Host, shard.ID, question, urgent(statusTimeout))
		if err != nil {
			return unanswered(shard, err)
		} else if reach.Reached {
			return reason.Unavailable.Errorf("a root that is not final still reaches %s, itself or through a rebound "+
				"carrier; revoke or finish those roots first", service)
		}
	}
	for _, g := range m.Partitions(service) {
		gauges, err := control.Ask(ctx, s.config.Host, g.ID, &pb.GetGauges{Confirmed: true}, urgent(statusTimeout))
		if err != nil {
			return unanswered(g, err)
		} else if gauges.OpenPermits > 0 {
			return reason.Invalid.Errorf("%s has open permits; settle them first, with `rootfence permit`", g.Name)
		}
	}
	return nil
}
