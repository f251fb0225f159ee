package admin

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// greetingTimeout leaves time for the note.
const greetingTimeout = statusTimeout / 2

// TellPeers sends a secret note to a service's handler on its other nodes, and to no others.
// It returns their answers, and whether all have taken it.
func (s *Server) TellPeers(ctx context.Context, service string, note []byte) (answers [][]byte, all bool) {
	m := s.config.Cache.Map()
	replies, hasMetAll := s.sendNote(ctx, &pb.ServiceNote{Service: service, Text: note})
	hasReplica := m.HasHosted(s.config.Self, service)
	// Nodes with no replica may all be new, so their word alone is not enough.
	all, informed := true, false
	for id, reply := range replies {
		taken := reply.GetNote() != nil
		all, informed = all && taken, informed || taken && m.HasHosted(id, service)
		if text := reply.GetNote().GetText(); text != nil {
			answers = append(answers, text)
		}
	}
	if !informed && (!all || !hasReplica) {
		return nil, false
	}
	// With no answer, only all says that there is nothing to learn.
	return answers, all && (hasMetAll || answers == nil)
}

// sendNote returns the reply of each of the service's other nodes, which is nil for a silent one.
// Only its certificate shows a node that has no replica, so those that this node has not met are greeted first.
func (s *Server) sendNote(
	ctx context.Context, note *pb.ServiceNote,
) (replies map[topology.NodeID]*pb.Probe, hasMetAll bool) {
	isOutsider := func(id topology.NodeID) bool { return !s.config.Peers.Hosts(id, note.Service) }
	tell := func(peers []topology.NodeID) map[topology.NodeID]*pb.Probe {
		got, each := s.ask(ctx, peers, &pb.Probe{Note: note}), map[topology.NodeID]*pb.Probe{}
		for _, id := range peers {
			each[id] = got[id]
		}
		return each
	}
	var known, strangers []topology.NodeID
	for _, id := range s.others() {
		if isMet := s.config.Peers.Certified(id) != nil; !isOutsider(id) {
			known = append(known, id)
		} else if !isMet {
			strangers = append(strangers, id)
		}
	}
	var telling sync.WaitGroup
	telling.Go(func() { replies = tell(known) })
	greeting, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	// Its own answer is among them.
	hasMetAll = len(s.ask(greeting, strangers, &pb.Probe{})) > len(strangers)
	found := tell(slices.DeleteFunc(strangers, isOutsider))
	telling.Wait()
	maps.Copy(replies, found)
	return replies, hasMetAll
}

// hear returns the answer to a note, or nil if its sender has no right to one.
func (s *Server) hear(from topology.NodeID, note *pb.ServiceNote) *pb.ServiceNote {
	if note == nil || s.config.Hear == nil || !s.config.Peers.Hosts(from, note.Service) {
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
