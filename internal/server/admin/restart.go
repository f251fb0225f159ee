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

// restartObstacles asks that the other members of each group serve, and let the node rejoin.
// The node also needs the control group, for its keys.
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
		obstacles = slices.Concat(obstacles, unsettled(g), c.rejoinObstacles(g, node))
	}
	return obstacles
}

// rejoinObstacles is empty if all the other members are sound, or so many that they can give the node a pass.
func (c *cluster) rejoinObstacles(g *apiv1.GroupHealth, node string) (obstacles []string) {
	others := slices.DeleteFunc(slices.Clone(g.Members), func(member string) bool { return member == node })
	for _, member := range others {
		obstacles = append(obstacles, c.memberProblems(g, member)...)
	}
	if 2*(len(others)-len(obstacles)) > len(g.Members) && g.Leader != "" {
		return nil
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
