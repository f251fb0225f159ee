package sinkapi

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// PassUnfenced implements apiv1.SinkServer.
func (s *Server) PassUnfenced(ctx context.Context, r *apiv1.PassUnfencedRequest) (*apiv1.PassUnfencedResponse, error) {
	h, err := s.namedService(ctx)
	if err != nil {
		return nil, err
	}
	return h.PassUnfenced(ctx, r)
}

// namedService is for a call that needs the service's key, and has no token or permit to tell the service by.
func (s *Server) namedService(ctx context.Context) (*hosted, error) {
	g := s.gate(rpc.Key(ctx), rpc.Header(ctx, rpc.ServiceHeader))
	if g.fixed == nil && g.err == nil {
		return nil, reason.Invalid.Errorf("this node hosts several services; name one in the %s header",
			rpc.ServiceHeader)
	}
	return g.pass(&apiv1.SinkCall{Check: &apiv1.CheckPermitRequest{}})
}

// PassUnfenced implements guard.ObservingSink.
func (h *hosted) PassUnfenced(_ context.Context, r *apiv1.PassUnfencedRequest) (*apiv1.PassUnfencedResponse, error) {
	if r.OnlyReports || h.server.config.Observes == nil {
		return &apiv1.PassUnfencedResponse{}, nil
	}
	pass, err := h.server.config.Observes(h.name)
	if err != nil {
		return nil, err
	}
	answer := &apiv1.PassUnfencedResponse{Pass: pass}
	if pass && r.Call != "" && r.Call != token.NoCall {
		m, leased := h.server.config.Leased()
		if !leased {
			return nil, control.ErrUnleased
		}
		allowed := m.Allowed(h.name)
		answer.Limited = len(allowed) > 0
		answer.Pass = !answer.Limited || callpattern.Find(allowed, r.Call) != ""
		if owner := m.Declarations(h.name); answer.Pass && declared.NoEffects(owner, r.Call) != "" {
			answer.Declarations = owner
		}
	}
	if answer.Pass && !r.Again {
		h.unfenced.Add(1)
	}
	return answer, nil
}

// Unfenced counts the requests without a token that this node has let pass, by service.
func (s *Server) Unfenced() map[string]uint64 {
	counts := map[string]uint64{}
	for name, h := range s.hosted() {
		if n := h.unfenced.Load(); n > 0 {
			counts[name] = n
		}
	}
	return counts
}
