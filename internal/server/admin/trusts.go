package admin

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// SetTrust implements apiv1.ClusterServer.
func (s *Server) SetTrust(ctx context.Context, r *apiv1.SetTrustRequest) (*apiv1.TrustChange, error) {
	return s.changeTrust(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_SetTrust{SetTrust: r}})
}

// RemoveTrust implements apiv1.ClusterServer.
func (s *Server) RemoveTrust(ctx context.Context, r *apiv1.RemoveTrustRequest) (*apiv1.TrustChange, error) {
	return s.changeTrust(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_RemoveTrust{RemoveTrust: r}})
}

func (s *Server) changeTrust(ctx context.Context, change *pb.ChangeControl) (*apiv1.TrustChange, error) {
	if err := s.rehearse(ctx, change); err != nil {
		return nil, err
	}
	_, unconfirmed, err := s.commit(ctx, change)
	if err != nil {
		return nil, err
	}
	return &apiv1.TrustChange{Unconfirmed: s.withJustRemoved(unconfirmed)}, nil
}

// ListTrusts implements apiv1.ClusterServer.
func (s *Server) ListTrusts(ctx context.Context, _ *apiv1.ListTrustsRequest) (*apiv1.ListTrustsResponse, error) {
	if err := s.require(ctx, access.Auditor); err != nil {
		return nil, err
	}
	list := &apiv1.ListTrustsResponse{Trusts: s.config.Cache.State().Trusts}
	if s.require(ctx, access.Operator) != nil {
		list = proto.CloneOf(list)
		for _, trust := range list.Trusts {
			trust.KeysUrl = secreturl.Hide(trust.KeysUrl)
		}
	}
	return list, nil
}

// GetCaller implements apiv1.ClusterServer.
func (s *Server) GetCaller(ctx context.Context, _ *apiv1.GetCallerRequest) (*apiv1.Caller, error) {
	return s.config.Cache.Caller(rpc.Key(ctx))
}

// ListSignIns implements apiv1.ClusterServer.
func (s *Server) ListSignIns(context.Context, *apiv1.ListSignInsRequest) (*apiv1.ListSignInsResponse, error) {
	if s.config.SignIns == nil {
		return &apiv1.ListSignInsResponse{}, nil
	}
	return &apiv1.ListSignInsResponse{SignIns: s.config.SignIns()}, nil
}
