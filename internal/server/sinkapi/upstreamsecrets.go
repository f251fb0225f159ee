package sinkapi

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// NoteSecrets implements apiv1.SinkServer.
func (s *Server) NoteSecrets(ctx context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
	h, err := s.namedService(ctx)
	if err != nil {
		return nil, err
	}
	return h.NoteSecrets(ctx, r)
}

// NoteSecrets implements guard.SecretsSink. It asks the control group only if the record must change.
func (h *hosted) NoteSecrets(ctx context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
	config := &h.server.config
	if config.State == nil {
		return &apiv1.NoteSecretsResponse{}, nil
	}
	m, leased := config.Leased()
	if !leased {
		return nil, control.ErrUnleased
	}
	note := &pb.NoteSecrets{Service: h.name, Request: r}
	if answer, changed, err := control.NoteSecrets(config.State(), note); changed == nil {
		return answer, err
	}
	return relay.Ask(ctx, config.Caller, note, &relay.Call{To: m.Group(topology.Control), Writes: true})
}
