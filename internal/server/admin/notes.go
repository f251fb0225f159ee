package admin

import (
	"context"
	"slices"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// TellPeers sends a secret note to a service's handler on its other nodes, and to no others.
// It returns their answers, and whether all have taken it. None does until its map gives this node a replica.
func (s *Server) TellPeers(ctx context.Context, service string, note []byte) (answers [][]byte, all bool) {
	m := s.config.Cache.Map()
	peers := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool { return !m.HasHosted(id, service) })
	replies := s.ask(ctx, peers, &pb.Probe{Note: &pb.ServiceNote{Service: service, Text: note}})
	all = m.HasHosted(s.config.Self, service)
	for _, id := range peers {
		// Release 0.3.0 knows no notes, and has no secret to tell.
		knowsNone := replies[id] != nil && replies[id].GetStatus().GetHighestVersion() == uint32(topology.ThirdVersion)
		all = all && (replies[id].GetNote() != nil || knowsNone)
		if text := replies[id].GetNote().GetText(); text != nil {
			answers = append(answers, text)
		}
	}
	return answers, all
}

// hear returns the answer to a note, or nil if its sender has no right to one.
func (s *Server) hear(from topology.NodeID, note *pb.ServiceNote) *pb.ServiceNote {
	if note == nil || s.config.Hear == nil || !s.config.Cache.Map().HasHosted(from, note.Service) {
		return nil
	}
	return &pb.ServiceNote{Service: note.Service, Text: s.config.Hear(note.Service, note.Text)}
}

// ShareDebt gives the other authority nodes a bound that some shards are owed. It waits for those that answer.
func (s *Server) ShareDebt(ctx context.Context, bound *pb.OwedBound) {
	peers := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool { return !s.config.Peers.IsAuthority(id) })
	s.ask(ctx, peers, &pb.Probe{Owed: bound})
}

func (s *Server) takeDebt(from topology.NodeID, bound *pb.OwedBound) {
	if bound != nil && s.config.Owe != nil && s.config.Peers.IsAuthority(from) {
		s.config.Owe(bound)
	}
}
