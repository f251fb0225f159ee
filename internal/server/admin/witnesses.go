package admin

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

var errFewWitnesses = reason.Unavailable.Errorf("this node reaches too few of the service's nodes; try another")

// TellWitnesses gives a secret note to a service's handler on most of the nodes of its first partition, and returns
// their answers. Two such calls meet at some node, unless one has been replaced. It keeps trying until ctx ends.
func (s *Server) TellWitnesses(ctx context.Context, service string, note []byte) (answers [][]byte, err error) {
	partitions := s.config.Cache.Map().Partitions(service)
	if len(partitions) == 0 {
		return nil, errFewWitnesses
	}
	members := partitions[0].Members
	others := slices.DeleteFunc(slices.Clone(members), func(id topology.NodeID) bool { return id == s.config.Self })
	if len(others) < len(members) {
		answers = append(answers, s.config.Hear(service, note))
	}
	most := len(members)/2 + 1
	probe := &pb.Probe{
		Nonce: rand.Uint64(), Version: s.config.Cache.State().Version,
		Note: &pb.ServiceNote{Service: service, Text: note, ForWitnesses: true},
	}
	for _, reply := range s.collectSome(ctx, others, most-len(answers), probe) {
		if reply.Note != nil {
			answers = append(answers, reply.Note.Text)
		}
	}
	if len(answers) < most {
		return nil, errFewWitnesses
	}
	return answers, nil
}

// testify is silent to a node that this one does not know to have the service, so that the question comes again.
// So it is while this node lacks the service's code, and can neither keep a secret nor tell one.
func (s *Server) testify(q question) {
	if note := s.hear(q.from, q.probe.Note); note.GetText() != nil {
		s.send(q.from, &pb.Probe{Nonce: q.probe.Nonce, Status: &apiv1.NodeStatus{}, Note: note})
	}
}
