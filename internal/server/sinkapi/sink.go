package sinkapi

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// usualServices is how many services a batch seldom exceeds.
const usualServices = 16

// gate finds the service of each call in one request or batch, and checks the key for it.
type gate struct {
	server *Server
	key    string
	// fixed is the service of every call, if that is known. err fails every call.
	fixed *hosted
	err   error
	// allowed has the services for which the key was good.
	allowed []*hosted
	// keyErr fails every call that needs the key. The check may be slow when it cannot tell, so it is not repeated.
	keyErr error
	parser parser
}

// For returns the same server, for a port at which a call that names no service is for this one.
func (s *Server) For(service string) *Server {
	atPort := *s
	atPort.portService = service
	return &atPort
}

func (s *Server) gate(key, service string) gate {
	service = cmp.Or(service, s.portService)
	if service == "" && len(s.hostedNames()) == 1 {
		service = s.hostedNames()[0]
	}
	g := gate{server: s, key: key}
	if service != "" || len(s.hosted()) == 0 {
		g.fixed, g.err = s.hostedService(service)
	}
	return g
}

func (s *Server) hostedService(name string) (*hosted, error) {
	switch h := s.hosted()[name]; {
	case h != nil:
		return h, nil
	case len(s.hosted()) == 0:
		return nil, reason.Invalid.Errorf("this node is no sink; send Sink calls to a node of the service")
	case s.config.Caller.Map().Partitions(name) == nil:
		return nil, relay.UnknownService(name)
	}
	return nil, reason.Invalid.Errorf("this node hosts %s, and not %q; send the call to a node of that service",
		strings.Join(s.hostedNames(), ", "), name)
}

func (g *gate) pass(call *apiv1.SinkCall) (*hosted, error) {
	h, err := g.fixed, g.err
	if err == nil && count(call.Commit != nil, call.Admit != nil, call.Check != nil, call.Settle != nil) != 1 {
		err = reason.Invalid.Errorf(
			"a call has no request, or several; set exactly one of commit, admit, check and settle")
	}
	if err == nil && h == nil {
		h, err = g.server.inferService(&g.parser, call)
	}
	if err != nil || call.Commit != nil || slices.Contains(g.allowed, h) {
		return h, err
	}
	if g.keyErr != nil {
		return nil, g.keyErr
	}
	if _, err := g.server.config.Access.Authorize(g.key, access.Service(h.name)); err != nil {
		if reason.Of(err).Temporary() {
			g.keyErr = err
		}
		return nil, err
	}
	if g.allowed == nil {
		g.allowed = make([]*hosted, 0, usualServices)
	}
	g.allowed = append(g.allowed, h)
	return h, nil
}

// checkKey checks the key ahead of a batch, if a call needs it. That may wait for the control group,
// so it must not happen during a worker's turn.
func (g *gate) checkKey(calls []*apiv1.SinkCall) {
	for _, call := range calls {
		if g.allowed != nil || g.err != nil || g.keyErr != nil {
			return
		}
		if call.Commit == nil {
			_, _ = g.pass(call) // The call gets this error when its turn comes.
		}
	}
}

func count(conditions ...bool) (n int) {
	for _, c := range conditions {
		if c {
			n++
		}
	}
	return n
}

// inferService never guesses between two services: an effect at the wrong one could not be taken back.
func (s *Server) inferService(p *parser, call *apiv1.SinkCall) (*hosted, error) {
	if call.Commit == nil && call.Admit == nil && call.Check.GetToken() == "" {
		permit, err := p.permit(cmp.Or(call.Check.GetPermit(), call.Settle.GetPermit()), s.cluster)
		if err != nil {
			return nil, err
		}
		return s.hostedService(permit.Service)
	}
	t, err := p.token(cmp.Or(call.Commit.GetToken(), call.Admit.GetToken(), call.Check.GetToken()))
	if err != nil {
		return nil, err
	}
	var only *hosted
	for audience := range t.Audiences() {
		if h := s.hosted()[audience]; h != nil && only != nil {
			return nil, reason.Invalid.Errorf("this node hosts several of the token's services; "+
				"name one in the %s header, or narrow the token to it", rpc.ServiceHeader)
		} else if h != nil {
			only = h
		}
	}
	if only == nil {
		return nil, reason.Forbidden.Errorf("the token covers none of this node's services (%s); "+
			"use the token of a carrier that has one", strings.Join(s.hostedNames(), ", "))
	}
	return only, nil
}
