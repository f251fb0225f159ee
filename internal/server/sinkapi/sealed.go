package sinkapi

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
)

// OpenToken implements apiv1.SinkServer.
func (s *Server) OpenToken(ctx context.Context, r *apiv1.OpenTokenRequest) (*apiv1.OpenTokenResponse, error) {
	h, err := s.namedService(ctx)
	if err != nil {
		return nil, err
	}
	return h.OpenToken(ctx, r)
}

// OpenToken implements guard.OpeningSink.
func (h *hosted) OpenToken(_ context.Context, r *apiv1.OpenTokenRequest) (*apiv1.OpenTokenResponse, error) {
	text, err := h.server.config.Keyring.Open(r.Sealed, h.name)
	return &apiv1.OpenTokenResponse{Token: text}, err
}
