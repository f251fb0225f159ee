package authorityapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/kept"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// cutAndFollow returns the epochs' states, with nil for a cut that is not confirmed. The node keeps such a cut.
// The call then waits for no acknowledgement, so that its caller can try another node.
func (a *Server) cutAndFollow(
	ctx context.Context, roots []ident.Root, actor, why string, until time.Time, tell listener,
) ([]*apiv1.Revocation, error) {
	following, stop := context.WithCancel(ctx)
	defer stop()
	m, states := a.config.Caller.Map(), make([]*apiv1.Revocation, len(roots))
	turns := newTurns(m, len(roots))
	return states, eachChunk(m, roots, ident.Root.Slot, rootsPerChunk, func(c chunk[ident.Root]) error {
		request := func() *pb.Cut { return &pb.Cut{Roots: keysOf(c.items), Actor: actor, Reason: why} }
		var cut []*apiv1.Revocation
		err := turns.take(c.shard, func() (err error) {
			first, call := request(), &relay.Call{To: c.shard, Writes: true}
			if turns == nil { // Otherwise the wait for acknowledgements would delay the next cuts.
				call.Holds = nextWait(until)
			}
			first.WaitMs, first.UntilFirst = uint32(call.Holds.Milliseconds()), a.hearsEach(tell)
			// A revoke that has begun must not stop halfway because its caller hung up.
			cut, err = a.revocations(context.Background(), first, call, len(c.items))
			cut = withFewWaits(cut, len(roots))
			return err
		})
		if err != nil {
			if stop(); kept.MayPass(err) {
				a.keepCut(ctx, c.shard, request())
			}
			return err
		}
		for i, place := range c.places {
			states[place] = cut[i]
		}
		a.follow(following, c, states, until, tell)
		return nil
	})
}

func (a *Server) keepCut(ctx context.Context, shard *topology.Group, cut *pb.Cut) {
	a.config.Kept.Keep(ctx, cut.Actor, kept.Revoke{Request: cut, Make: func(ctx context.Context) error {
		// A shard that was too busy for a call's cuts must not get them all at once now.
		turn, _ := a.keptTurns.LoadOrStore(shard.ID, make(chan struct{}, 1))
		turn.(chan struct{}) <- struct{}{}
		defer func() { <-turn.(chan struct{}) }()
		call := &relay.Call{To: shard, Writes: true, Allowed: a.stillHas(ctx, access.Revoker, access.LimitedRevoker)}
		_, err := a.revocations(ctx, cut, call, len(cut.Roots))
		return err
	}})
}

// keepInDoubt returns the answer to a revoke whose key has got the refusal.
func (a *Server) keepInDoubt(ctx context.Context, r *apiv1.RevokeRequest, refusal error) error {
	if !kept.MayPass(refusal) || r.DryRun || checkRevoke(r) != nil {
		return refusal
	}
	r = proto.CloneOf(r)
	r.WaitMs = new(uint32)
	shards := slices.DeleteFunc(slices.Clone(a.config.Caller.Map().Shards), func(shard *topology.Group) bool {
		owns := func(root *apiv1.RootEpoch) bool { return shard.Owns(ident.SlotOf(root.Root)) }
		return len(r.Roots) > 0 && !slices.ContainsFunc(r.Roots, owns)
	})
	revoke := kept.Revoke{Request: r, Make: func(ctx context.Context) error {
		_, err := a.revoke(ctx, r, nil)
		if errors.Is(err, reason.Pending) || errors.Is(err, reason.Forced) || errors.Is(err, errIDUnchecked) {
			return nil // Every epoch is cut.
		}
		return err
	}}
	return a.config.Kept.KeepInDoubt(ctx, refusal, revoke, shards, access.Revoker, access.LimitedRevoker)
}
