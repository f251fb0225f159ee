package admin

import (
	"context"
	"fmt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// SetLeaderZones implements apiv1.ClusterServer. It needs no check, since a leader hands over only to a fit member.
func (s *Server) SetLeaderZones(ctx context.Context, request *apiv1.SetLeaderZonesRequest) (*apiv1.MapChange, error) {
	return s.changeMap(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_SetLeaderZones{SetLeaderZones: request}}, nil)
}

// slowness names this node if it is starved, and its links that are slow or lose packets.
func (s *Server) slowness(m *topology.Map) (problems []string) {
	if waits, starved := s.config.Host.Starvation(); starved {
		problems = append(problems, fmt.Sprintf(
			"the machine of node %s is short of processor time, so the node leads only if no other can: "+
				"a thread waits %.1f ms for a processor there, and %.1f on the other members' machines; "+
				"look for stolen time, a CPU limit or another busy program",
			m.NodeName(s.config.Self), waits.Wait.Seconds()*1000, waits.Others.Seconds()*1000))
	}
	for _, link := range s.config.Host.DegradedLinks() {
		problems = append(problems, fmt.Sprintf(
			"the link from %s to %s is slow or loses packets: a round trip often takes %d ms or more, "+
				"and used to take %d; check the network",
			m.NodeName(s.config.Self), m.NodeName(link.To), link.RoundTrip.Milliseconds(), link.Usual.Milliseconds()))
	}
	return problems
}
