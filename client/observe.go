package client

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
)

// PassUnfenced says whether a request without a token may go on. See guard.Guard.PassUnfenced.
func (s *Sink) PassUnfenced(ctx context.Context, r *apiv1.PassUnfencedRequest) (*apiv1.PassUnfencedResponse, error) {
	g, err := s.client.findPartition(ctx, s.service, seat{})
	if err != nil {
		return nil, err
	}
	return apiv1.NewSinkClient(&unary{group: g, options: s.options, reads: true, anyNode: true}).PassUnfenced(ctx, r)
}
