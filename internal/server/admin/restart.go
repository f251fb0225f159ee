package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// CheckRestart implements apiv1.ClusterServer.
func (s *Server) CheckRestart(
	ctx context.Context,
	request *apiv1.CheckRestartRequest,
) (*apiv1.CheckRestartResponse, error) {
	if err := s.authorizeStatus(ctx); err != nil {
		return nil, err
	}
	m := s.config.Cache.Map()
	if _, err := control.FindNode(m.Proto, request.Node); err != nil {
		return nil, err
	}
	obstacles := s.inspect(ctx, m).restartObstacles(request.Node)
	return &apiv1.CheckRestartResponse{Safe: len(obstacles) == 0, Obstacles: obstacles}, nil
}

// restartObstacles asks for more than a majority: a starting replica takes no part
// until it has heard from every other member. The node also needs the control group, for its keys.
func (c *cluster) restartObstacles(node string) (obstacles []string) {
	for _, g := range c.groups {
		if !involves(g, node) {
			if g.Kind == topology.KindControl && g.Leader == "" {
				obstacles = append(obstacles, "the control group has no leader, "+
					"so the node would refuse API keys after its start")
			}
			continue
		}
		if len(g.Members) < 3 {
			obstacles = append(obstacles, fmt.Sprintf("%s has fewer than three members, so it stops without this one",
				g.Name))
		}
		obstacles = append(obstacles, unsettled(g)...)
		for _, member := range g.Members {
			if member != node {
				obstacles = append(obstacles, c.memberProblems(g, member)...)
			}
		}
	}
	return obstacles
}

// involves reports that the map or Raft counts the node in the group. Without a leader, any replica's word counts.
func involves(g *apiv1.GroupHealth, node string) bool {
	return slices.Contains(g.Members, node) || slices.ContainsFunc(g.Replicas, func(r *apiv1.ReplicaStatus) bool {
		return (g.Leader == "" || g.Leader == r.Node) &&
			(slices.Contains(r.Voters, node) || slices.Contains(r.Learners, node))
	})
}
