package admin

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// maxSummaries bounds the summaries of traffic that a node makes for others at once. Those that it drops ask again.
const maxSummaries = 2

// GatherTraffic returns every node's busiest callers, by the node's name, and nil for a node that gave none.
func (s *Server) GatherTraffic(ctx context.Context, request *apiv1.GetTopRequest) map[string]*apiv1.Top {
	own := make(chan *apiv1.Top, 1)
	go func() { own <- s.config.Traffic(request) }()
	m, others := s.config.Cache.Map(), s.others()
	answers := s.ask(ctx, others, &pb.Probe{TopRequest: request})
	parts := map[string]*apiv1.Top{m.NodeName(s.config.Self): <-own}
	for _, id := range others {
		parts[m.NodeName(id)] = answers[id].GetTop()
	}
	return parts
}

// tellTraffic answers only the authority, since one service must not learn who calls another.
func (s *Server) tellTraffic(to topology.NodeID, asked *pb.Probe) {
	defer s.summaries.Add(-1)
	if s.summaries.Add(1) <= maxSummaries && s.config.Peers.IsAuthority(to) {
		answer := s.answer(asked)
		answer.Top = s.config.Traffic(asked.TopRequest)
		s.send(to, answer)
	}
}
