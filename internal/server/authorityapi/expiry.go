package authorityapi

import (
	"cmp"
	"context"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// Renew implements apiv1.AuthorityServer.
func (a *Server) Renew(ctx context.Context, r *apiv1.RenewRequest) (*apiv1.RenewResponse, error) {
	actor, err := a.authorize(ctx, access.Issuer)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkRoot(r.Root), limits.OptionalText("sender", r.Sender, limits.RequestID)); err != nil {
		return nil, err
	}
	if (r.Sender == "") != (r.Sequence == 0) {
		return nil, reason.Invalid.Errorf("nothing was renewed; send both a sender and a sequence above 0, or neither")
	}
	request := &pb.RenewRoot{
		Root: &apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch}, TtlMs: r.TtlMs,
		Actor: actor, Rights: a.config.Access.Rights(rpc.Key(ctx)), Sender: r.Sender, Sequence: r.Sequence,
	}
	// A renewal that waited behind a flood of spawns could come too late.
	call := &relay.Call{To: a.shardOf(r.Root), Writes: true, Urgent: true, Allowed: a.stillHas(ctx, access.Issuer)}
	return relay.Ask(ctx, a.config.Caller, request, call)
}

// bearerOf opens a call that needs a token and no key.
func (a *Server) bearerOf(text, audience string) (ident.Carrier, error) {
	if !a.config.Authority {
		return ident.Carrier{}, errNoAuthority
	}
	own, err := token.Parse(text)
	if err != nil {
		return ident.Carrier{}, err
	}
	return own.Carrier, a.config.Keyring.Verify(own, audience)
}

// Finish implements apiv1.AuthorityServer.
func (a *Server) Finish(ctx context.Context, r *apiv1.FinishRequest) (*apiv1.RevokeResponse, error) {
	own, err := a.bearerOf(r.Token, token.Authority)
	if err != nil {
		return nil, err
	}
	if own.Ordinal != 0 {
		return nil, reason.Forbidden.Errorf(
			"this is a carrier's token, and only a root's own ends its run; send the one that CreateRoot returned")
	}
	root, until := own.Birth, time.Now().Add(waitOf(ctx, r.WaitMs))
	var state *apiv1.Revocation
	for state == nil || !isFinal(state) && nextWait(until) > 0 && ctx.Err() == nil && a.config.Life.Err() == nil {
		wait := nextWait(until)
		request := &pb.Finish{Root: []byte(root), WaitMs: uint32(wait.Milliseconds())}
		call := &relay.Call{To: a.shardOf(root.Name()), Writes: true, Holds: wait}
		reply, err := relay.Ask(ctx, a.config.Caller, request, call)
		if err != nil && state == nil {
			return nil, err
		} else if err != nil {
			break // It is cut, and the last state is still true.
		}
		state = reply.Revocations[0]
	}
	return concludeRevoke([]*apiv1.Revocation{forAgent(state)}, false)
}

// forAgent leaves out what needs a key to read, such as which key revoked the root, and why.
func forAgent(s *apiv1.Revocation) *apiv1.Revocation {
	out := &apiv1.Revocation{
		Root: s.Root, Epoch: s.Epoch, State: s.State, Acknowledged: s.Acknowledged, Forced: s.Forced,
		Unconfirmed: s.Unconfirmed, WaitingOn: s.WaitingOn, OpenPermits: s.OpenPermits,
		FencedServices: s.FencedServices,
		Carriers:       s.Carriers, Rebound: s.Rebound, Indeterminate: s.Indeterminate, Shared: s.Shared,
	}
	if revocation.Unattended(s) {
		out.RevokedBy, out.Reason, out.RevokedAt = s.RevokedBy, s.Reason, s.RevokedAt
	}
	return out
}
