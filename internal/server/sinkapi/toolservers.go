package sinkapi

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// NoteToolServer implements apiv1.SinkServer.
func (s *Server) NoteToolServer(
	ctx context.Context, r *apiv1.NoteToolServerRequest,
) (*apiv1.NoteToolServerResponse, error) {
	h, err := s.namedService(ctx)
	if err != nil {
		return nil, err
	}
	return h.NoteToolServer(ctx, r)
}

// NoteToolServer implements guard.NotingSink.
func (h *hosted) NoteToolServer(
	ctx context.Context, r *apiv1.NoteToolServerRequest,
) (*apiv1.NoteToolServerResponse, error) {
	caller := h.server.config.Caller
	note := &pb.NoteToolServer{Service: h.name, Place: r.Place}
	return relay.Ask(ctx, caller, note, &relay.Call{To: caller.Map().Group(topology.Control), Writes: true})
}
