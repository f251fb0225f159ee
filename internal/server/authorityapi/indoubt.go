package authorityapi

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// While a group waits for the archive, its disks may be old, so nothing that it says may reach a caller. A revoke is
// taken all the same, if old disks could not make it cut or pin the wrong epoch. That holds for exact epochs, and for
// the newest epochs of the shard that also keeps the request id, since the pin then shares the fate of those disks.

// doubt notes that a shard has answered from disks that may be old.
type doubt struct{ met atomic.Bool }

type doubtKey struct{}

// doubtOf is nil unless the call may read and pin at a shard that waits for the archive.
func doubtOf(ctx context.Context) *doubt {
	d, _ := ctx.Value(doubtKey{}).(*doubt)
	return d
}

func (a *Server) staysInOneShard(r *apiv1.RevokeRequest) bool {
	elsewhere := func(e *apiv1.RootEpoch) bool { return a.shardOf(e.Root).ID != a.shardOf(r.RequestId).ID }
	return !r.DryRun && !r.Block && len(r.Roots) > 0 && !slices.ContainsFunc(r.Roots, elsewhere)
}

// targetsOrCutInDoubt cuts what a waiting shard has for the newest epochs, and then asks for an answer that is certain.
func (a *Server) targetsOrCutInDoubt(ctx context.Context, r *apiv1.RevokeRequest, actor string) (reached, error) {
	if allHaveEpochs(r.Roots) || !a.staysInOneShard(r) {
		return a.targetsOrBlock(ctx, r, actor)
	}
	d := &doubt{}
	targets, err := a.targets(context.WithValue(ctx, doubtKey{}, d), r, actor)
	if !d.met.Load() || reason.Of(err).Temporary() || reason.Of(err).Uncertain() {
		return targets, err
	}
	if err != nil {
		return a.targets(ctx, r, actor)
	}
	states, err := a.cutAndFollow(ctx, targets.own, actor, revocation.Reason(r.Reason), time.Now(), nil)
	if err != nil {
		return reached{}, explainCut(targets.own, states, err)
	}
	if targets, err = a.targets(ctx, r, actor); reason.Of(err).Temporary() {
		err = reason.OutcomeUnknown.Errorf("the newest epochs on the shard's disks are cut, but %s",
			reason.ToProto(err).Message)
	}
	return targets, err
}

func (a *Server) authorizeInDoubt(ctx context.Context, role access.Role) (actor string, version uint64) {
	if a.config.AuthorizeInDoubt == nil || !a.config.Authority {
		return "", 0
	}
	return a.config.AuthorizeInDoubt(rpc.Key(ctx), role)
}

// keepRevoke hands a revoke to the control group while keys are in doubt. Otherwise it returns the refusal.
func (a *Server) keepRevoke(ctx context.Context, r *apiv1.RevokeRequest, refusal error) error {
	actor, version := a.authorizeInDoubt(ctx, access.Revoker)
	if actor == "" || r.DryRun || r.Block || checkRevoke(r) != nil {
		return refusal
	}
	// A shard that waits gives no final refusal, so the search for a misspelt root would only end with its retries.
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, doubtKey{}, &doubt{}), idWait)
	defer cancel()
	var roots []ident.Root
	var err error
	switch {
	case allHaveEpochs(r.Roots):
		roots = distinct(rootsOf(r.Roots))
		if err = a.checkExist(ctx, roots); err == nil {
			err = a.tieID(ctx, r, roots)
		}
	case a.staysInOneShard(r):
		roots, err = a.allTargets(ctx, r, actor)
	}
	if err != nil || len(roots) == 0 {
		return refusal
	}
	keep := &pb.KeepCut{
		ControlVersion: version, Actor: actor, Reason: revocation.Reason(r.Reason), Roots: keysOf(roots),
	}
	call := &relay.Call{To: a.config.Caller.Map().Group(topology.Control), Writes: true, Urgent: true}
	// A revoke that has begun must not stop halfway because its caller hung up.
	if _, err := relay.Ask(context.WithoutCancel(ctx), a.config.Caller, keep, call); err != nil {
		return err
	}
	return control.ErrKept
}
