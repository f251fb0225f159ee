package client

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
)

// NoteSecrets records the fingerprints of an upstream's secrets. See guard.Guard.NoteSecrets.
func (s *Sink) NoteSecrets(ctx context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
	g, err := s.client.findPartition(ctx, s.service, seat{})
	if err != nil {
		return nil, err
	}
	// Asking twice changes nothing.
	return apiv1.NewSinkClient(&unary{group: g, options: s.options, reads: true, anyNode: true}).NoteSecrets(ctx, r)
}
