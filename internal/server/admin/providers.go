package admin

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// SetProvider implements apiv1.ClusterServer.
func (s *Server) SetProvider(ctx context.Context, request *apiv1.SetProviderRequest) (*apiv1.ProviderChange, error) {
	return s.changeProvider(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_SetProvider{SetProvider: request}})
}

// RemoveProvider implements apiv1.ClusterServer.
func (s *Server) RemoveProvider(ctx context.Context, r *apiv1.RemoveProviderRequest) (*apiv1.ProviderChange, error) {
	return s.changeProvider(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_RemoveProvider{RemoveProvider: r}})
}

func (s *Server) changeProvider(ctx context.Context, change *pb.ChangeControl) (*apiv1.ProviderChange, error) {
	if _, err := s.operate(ctx, change); err != nil {
		return nil, err
	}
	return &apiv1.ProviderChange{}, nil
}

// ListProviders implements apiv1.ClusterServer.
func (s *Server) ListProviders(
	ctx context.Context, _ *apiv1.ListProvidersRequest,
) (*apiv1.ListProvidersResponse, error) {
	if err := s.require(ctx, access.Operator); err != nil {
		return nil, err
	}
	return &apiv1.ListProvidersResponse{Providers: s.config.Cache.State().Providers}, nil
}
