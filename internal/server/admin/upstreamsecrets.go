package admin

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// EndSecrets implements apiv1.ClusterServer.
func (s *Server) EndSecrets(ctx context.Context, request *apiv1.EndSecretsRequest) (*apiv1.EndSecretsResponse, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_EndSecrets{EndSecrets: request}}
	if _, err := s.operate(ctx, change); err != nil {
		return nil, err
	}
	return &apiv1.EndSecretsResponse{}, nil
}
