package sinkapi

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/rootfence/rootfence/guard"
)

// services is what a node serves Sink calls for. All its ports share it, and it only grows.
type services struct {
	current atomic.Pointer[serviceList]
	// added passes each new service to Run.
	added chan *hosted
}

// serviceList never changes once it is current.
type serviceList struct {
	names  []string
	byName map[string]*hosted
}

func (s *Server) hosted() map[string]*hosted { return s.services.current.Load().byName }
func (s *Server) hostedNames() []string      { return s.services.current.Load().names }

// AddService serves one more service, whose upstream may be nil. It waits for Run, and no two calls may overlap.
func (s *Server) AddService(name string, upstream guard.Upstream, place string) {
	h := s.host(name, upstream, place)
	select {
	case <-s.config.Life.Done():
	case s.services.added <- h:
		next := &serviceList{append(slices.Clip(s.hostedNames()), name), maps.Clone(s.hosted())}
		next.byName[name] = h
		s.services.current.Store(next)
	}
}
