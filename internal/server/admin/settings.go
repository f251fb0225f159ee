package admin

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// SetService implements apiv1.ClusterServer.
func (s *Server) SetService(ctx context.Context, request *apiv1.SetServiceRequest) (*apiv1.SetServiceResponse, error) {
	if err := s.require(ctx, access.Operator); err != nil {
		return nil, err
	}
	if err := httpguard.CheckSettings(request.Settings); err != nil {
		return nil, reason.Invalid.Errorf("%v", err)
	}
	change := &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}}
	state, unconfirmed, err := s.commit(ctx, change)
	if err != nil {
		return nil, err
	}
	settings := control.FindSettings(state, request.Service)
	return &apiv1.SetServiceResponse{Settings: settings, Unconfirmed: unconfirmed}, nil
}
