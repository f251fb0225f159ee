package authorityapi

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// A call that waits checks its caller again. A key can only be revoked, but an identity can also lose one of its
// trusts and keep another. Whose a root is never changes, so it is enough that the caller's reach has not shrunk.

// standing says whose roots a caller may read, stop, and get tokens of.
type standing struct{ reads, stops, uses reach }

type standingKey struct{}

func (a *Server) standingOf(ctx context.Context) standing {
	s := standing{reads: a.reachOf(ctx, access.Auditor), stops: a.reachOf(ctx)}
	if rights := a.config.Access.Rights(rpc.Key(ctx)); !rights.GetOperator() {
		s.uses = append(reach{}, rights.GetIssuers()...)
	}
	return s
}

// includes reports that the limit allows all that the other does.
func (limit reach) includes(other reach) bool {
	lacks := func(issuer string) bool { return !slices.Contains(limit, issuer) }
	return limit == nil || other != nil && !slices.ContainsFunc(other, lacks)
}

// withStanding notes what an identity may do at the start of its call, unless that has been noted.
func (a *Server) withStanding(ctx context.Context) context.Context {
	if !a.config.Authority || ctx.Value(standingKey{}) != nil || !access.IsToken(rpc.Key(ctx)) {
		return ctx
	}
	return context.WithValue(ctx, standingKey{}, a.standingOf(ctx))
}

// checkStanding fails if an identity's standing does not keep enough of the one that was noted.
func (a *Server) checkStanding(ctx context.Context, keeps func(now, then standing) bool) error {
	if then, noted := ctx.Value(standingKey{}).(standing); noted && !keeps(a.standingOf(ctx), then) {
		return reason.Forbidden.Errorf("this identity has lost a role since the call began; " +
			"`rootfence identity whoami` shows those that it has")
	}
	return nil
}

// checkKey is for a read that has waited, or a stream. The call must have begun with withStanding.
func (a *Server) checkKey(ctx context.Context) error {
	_, err := a.authorize(ctx, access.Auditor, access.Revoker, access.LimitedRevoker)
	return cmp.Or(err, a.checkStanding(ctx, func(now, then standing) bool { return now.reads.includes(then.reads) }))
}

// stillHas is the relay.Call.Allowed of a change that lets something go on, or puts a person's word on record.
// A key that is revoked while such a call waits gets no further attempt. Cuts and suspensions go on.
func (a *Server) stillHas(ctx context.Context, anyOf ...access.Role) func() error {
	ctx = a.withStanding(ctx)
	return func() error {
		_, err := a.authorize(ctx, anyOf...)
		return cmp.Or(err, a.checkStanding(ctx, func(now, then standing) bool {
			return now.stops.includes(then.stops) && now.uses.includes(then.uses)
		}))
	}
}

// checkKeyAfter withholds the answer of a change that has waited, if its caller may no longer read it.
// The change has been made, so the error must not be one that says that nothing has.
func (a *Server) checkKeyAfter(ctx context.Context) error {
	if err := a.checkKey(ctx); errors.Is(err, reason.Unauthenticated) || errors.Is(err, reason.Forbidden) {
		return errRevokedMeanwhile
	}
	return nil
}

var errRevokedMeanwhile = reason.OutcomeUnknown.Errorf(
	"the key was revoked while this call waited, so it is not told the outcome; what the call has changed stands")
