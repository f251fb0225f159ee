package admin

import (
	"cmp"
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// CreateKey implements apiv1.ClusterServer.
func (s *Server) CreateKey(ctx context.Context, request *apiv1.CreateKeyRequest) (*apiv1.KeyChange, error) {
	secret := cmp.Or(request.Secret, access.NewKey())
	if err := cmp.Or(s.require(ctx, access.Operator), access.CheckSecret(secret)); err != nil {
		return nil, err
	}
	hash := access.Hash(secret)
	key := &pb.StoredKey{Key: &apiv1.Key{Name: request.Name, Roles: request.Roles}, Hash: hash[:]}
	reply, err := s.changeKey(ctx, request.Name, &pb.ChangeControl{Change: &pb.ChangeControl_CreateKey{CreateKey: key}})
	if err != nil {
		return nil, err
	}
	reply.Secret = secret
	return reply, nil
}

// RevokeKey implements apiv1.ClusterServer.
func (s *Server) RevokeKey(ctx context.Context, request *apiv1.RevokeKeyRequest) (*apiv1.KeyChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_RevokeKey{RevokeKey: request}}
	err := s.require(ctx, access.Operator)
	// While keys are in doubt, the control group judges the caller, and keeps the revoke.
	inDoubt, _ := s.config.Cache.AuthorizeInDoubt(rpc.Key(ctx), access.Operator)
	if err != nil && inDoubt == "" && !control.RevokedItself(s.config.Cache.State(), rpc.Key(ctx), request.Name) {
		return nil, err
	}
	return s.changeKey(ctx, request.Name, change)
}

func (s *Server) changeKey(ctx context.Context, name string, change *pb.ChangeControl) (*apiv1.KeyChange, error) {
	state, unconfirmed, err := s.commit(ctx, change)
	if err != nil {
		return nil, err
	}
	unconfirmed = s.withJustRemoved(unconfirmed)
	return &apiv1.KeyChange{Key: control.FindKey(state, name).GetKey(), Unconfirmed: unconfirmed}, nil
}

// ListKeys implements apiv1.ClusterServer.
func (s *Server) ListKeys(ctx context.Context, _ *apiv1.ListKeysRequest) (*apiv1.ListKeysResponse, error) {
	if err := s.require(ctx, access.Auditor); err != nil {
		return nil, err
	}
	reply := &apiv1.ListKeysResponse{}
	for _, stored := range s.config.Cache.State().Keys {
		reply.Keys = append(reply.Keys, stored.Key)
	}
	return reply, nil
}
