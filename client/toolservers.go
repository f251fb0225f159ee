package client

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
)

// NoteToolServer says which tool server a gateway has started with. See guard.Guard.NoteToolServer.
func (s *Sink) NoteToolServer(
	ctx context.Context, r *apiv1.NoteToolServerRequest,
) (*apiv1.NoteToolServerResponse, error) {
	g, err := s.client.findPartition(ctx, s.service, seat{})
	if err != nil {
		return nil, err
	}
	return apiv1.NewSinkClient(&unary{group: g, options: s.options, anyNode: true}).NoteToolServer(ctx, r)
}
