package sinkapi

import (
	"maps"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// maxSenders bounds the proxies and gateways of one service that a node remembers.
const maxSenders = 4096

// senders remembers how far each proxy or gateway has come with its requests without a token.
// Both numbers only rise, so reports may come in any order, and at any node.
type senders struct {
	// deciding is held from reading the cluster's state until the request is noted.
	// So a list that is made after a suspension has every request that passed before it.
	deciding sync.RWMutex

	mu     sync.Mutex
	byName map[string]sender
}

type sender struct {
	passed, ended uint64
	heardAt       time.Time
}

func (s *senders) note(p *apiv1.UnfencedProgress) error {
	if p == nil {
		return nil
	}
	if err := limits.Text("sender", p.Sender, limits.Holder); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	known, isKnown := s.byName[p.Sender]
	if !isKnown {
		if s.forgetSilent(); len(s.byName) >= maxSenders {
			return reason.Overloaded.Errorf("over %d processes pass requests without a token", maxSenders)
		}
	}
	if s.byName == nil {
		s.byName = map[string]sender{}
	}
	s.byName[p.Sender] = sender{max(known.passed, p.Passed), max(known.ended, p.Ended), time.Now()}
	return nil
}

func (s *senders) forgetSilent() {
	maps.DeleteFunc(s.byName, func(_ string, s sender) bool { return time.Since(s.heardAt) > limits.UnfencedSilence })
}

func (s *senders) list(service string) (list []*apiv1.UnfencedProgress) {
	s.deciding.Lock()
	defer s.deciding.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetSilent()
	for name, at := range s.byName {
		list = append(list, &apiv1.UnfencedProgress{Service: service, Sender: name, Passed: at.passed, Ended: at.ended})
	}
	return list
}

// UnfencedProgress returns what this node has lately heard about requests without a token.
func (s *Server) UnfencedProgress() (list []*apiv1.UnfencedProgress) {
	for name, h := range s.hosted() {
		list = append(list, h.senders.list(name)...)
	}
	return list
}
