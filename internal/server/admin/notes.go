package admin

import (
	"context"
	"slices"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// TellPeers sends a secret note to a service's handler on its other nodes, and to no others.
// It returns their answers, and whether all have answered.
func (s *Server) TellPeers(ctx context.Context, service string, note []byte) (answers [][]byte, all bool) {
	peers := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool {
		return !s.config.Cache.Map().HasHosted(id, service)
	})
	replies := s.ask(ctx, peers, &pb.Probe{Note: &pb.ServiceNote{Service: service, Text: note}})
	for _, id := range peers {
		if text := replies[id].GetNote().GetText(); text != nil {
			answers = append(answers, text)
		}
	}
	return answers, len(replies) > len(peers)
}

// hear returns the answer to a note, or nil if its sender has no right to one.
func (s *Server) hear(from topology.NodeID, note *pb.ServiceNote) *pb.ServiceNote {
	if note == nil || s.config.Hear == nil || !s.config.Cache.Map().HasHosted(from, note.Service) {
		return nil
	}
	return &pb.ServiceNote{Service: note.Service, Text: s.config.Hear(note.Service, note.Text)}
}
