package authorityapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// RevokeCarrier implements apiv1.AuthorityServer.
func (a *Server) RevokeCarrier(ctx context.Context, r *apiv1.RevokeCarrierRequest) (*apiv1.RevokeResponse, error) {
	ctx = a.withStanding(ctx)
	actor, err := a.authorize(ctx, access.Revoker, access.LimitedRevoker)
	if err := cmp.Or(err, limits.OptionalText("reason", r.Reason, limits.Reason),
		checkEpochs(r.OnlyUnder)); err != nil {
		return nil, err
	}
	carrier, err := ident.ParseCarrier(r.Carrier)
	if err != nil {
		return nil, reason.Invalid.Errorf("%.60q is not a carrier's id; `rootfence root tree` shows a root's carriers",
			revocation.Reason(r.Carrier))
	}
	until := time.Now().Add(waitOf(ctx, r.WaitMs))
	request := &pb.StopCarrier{
		Carrier: carrier.Key(), Order: &pb.StopOrder{Actor: actor, Reason: revocation.Reason(r.Reason)},
	}
	if request.AllowedRoots, err = a.rootsWithinReach(ctx, request); err != nil {
		return nil, err
	}
	if len(r.OnlyUnder) > 0 {
		request.AllowedRoots = narrowed(request.AllowedRoots, append(rootsOf(r.OnlyUnder), carrier.Birth))
	}
	if request.DryRun = r.DryRun; r.DryRun {
		until = time.Now()
	}
	// The birth root comes first, since after its stop the carrier can get no new root.
	// These calls take no caller's context, since a stop must not end halfway because its caller hung up.
	home, err := a.stopUnder(context.Background(), carrier.Birth, request, until)
	if err != nil {
		return nil, err
	}
	states, err := a.stopElsewhere(context.Background(), home, request, until)
	if err != nil {
		return nil, err
	}
	if r.DryRun {
		return &apiv1.RevokeResponse{Revocations: a.judgeStop(ctx, carrier, wholeOf(home, states), until)}, nil
	}
	a.followAll(ctx, states, until)
	a.completeIfIdle(ctx, states)
	whole := wholeOf(home, states)
	states = a.judgeStop(ctx, carrier, whole, until)
	if err := a.checkKeyAfter(ctx); err != nil {
		return nil, err
	}
	waitCapped := time.Duration(r.GetWaitMs())*time.Millisecond > maxWait
	reply, err := concludeRevoke(a.explainWaits(ctx, states...), waitCapped)
	if err == nil && whole.MayLand {
		forced := reason.Forced.Errorf("carrier %s is fenced, but its stop is not acknowledged: "+
			"a restore ended a root that held it, so one of its calls may still land", carrier)
		forced.Revocations = reply.Revocations
		return nil, forced
	}
	return reply, err
}

// rootsWithinReach returns all of the carrier's roots, if a limited key may revoke each. For another key it is nil.
func (a *Server) rootsWithinReach(ctx context.Context, request *pb.StopCarrier) ([][]byte, error) {
	limit, birth := a.reachOf(ctx), ident.CarrierFromKey(request.Carrier).Birth
	if limit == nil {
		return nil, nil
	}
	if err := a.checkReach(ctx, limit, []ident.Root{birth}); err != nil {
		return nil, err
	}
	look := &pb.StopCarrier{Carrier: request.Carrier, Order: request.Order, DryRun: true}
	home, err := a.stopUnder(ctx, birth, look, time.Now())
	if err != nil {
		return nil, err
	}
	roots := []ident.Root{birth}
	for _, key := range home.OtherRoots {
		roots = append(roots, ident.Root(key))
	}
	return keysOf(roots), a.checkReach(ctx, limit, roots)
}

// narrowed returns the keys of the wanted roots that are allowed. An empty list allows every root.
func narrowed(allowed [][]byte, wanted []ident.Root) [][]byte {
	return keysOf(slices.DeleteFunc(wanted, func(root ident.Root) bool {
		return len(allowed) > 0 &&
			!slices.ContainsFunc(allowed, func(key []byte) bool { return ident.Root(key) == root })
	}))
}

// stopElsewhere returns the birth root's state, and then that of the stop under each other root.
// It leaves out a root that a restore has lost, since nothing else makes a root forget a carrier that it has held.
func (a *Server) stopElsewhere(
	ctx context.Context, home *pb.StopState, request *pb.StopCarrier, until time.Time,
) ([]*apiv1.Revocation, error) {
	states, partial := make([]*apiv1.Revocation, len(home.OtherRoots)), make([]bool, len(home.OtherRoots))
	err := relay.LeastSettled(relay.Concurrently(len(states), func(i int) error {
		other, err := a.stopUnder(ctx, ident.Root(home.OtherRoots[i]), request, until)
		states[i], partial[i] = other.GetRevocation(), other.GetPartial()
		if errors.Is(err, reason.NotFound) {
			return nil
		}
		return err
	}))
	if err != nil && !request.DryRun {
		return nil, reason.OutcomeUnknown.Errorf(
			"the carrier is cut under its birth root, and may still act under one that it was rebound to (%s); "+
				"the stop goes on, so repeat this call to see how far it has come",
			reason.ToProto(err).Message)
	}
	if !request.DryRun && (home.Partial || slices.Contains(partial, true)) {
		return nil, reason.OutcomeUnknown.Errorf("the carrier is cut, but a descendant that was rebound before " +
			"cluster version 7 may still act, since a shard or the archive has not given its ancestors; " +
			"the stop goes on, so repeat this call to see how far it has come, or revoke the carrier's roots")
	}
	states = slices.DeleteFunc(states, func(state *apiv1.Revocation) bool { return state == nil })
	return slices.Insert(states, 0, home.Revocation), err
}

func (a *Server) stopUnder(
	ctx context.Context, root ident.Root, request *pb.StopCarrier, until time.Time,
) (*pb.StopState, error) {
	wait := nextWait(until)
	request = proto.CloneOf(request)
	request.Root, request.WaitMs = []byte(root), uint32(wait.Milliseconds())
	call := &relay.Call{To: a.shardOf(root.Name()), Writes: !request.DryRun, Urgent: true, Holds: wait}
	return relay.Ask(ctx, a.config.Caller, request, call)
}

// FinishCarrier implements apiv1.AuthorityServer.
func (a *Server) FinishCarrier(
	ctx context.Context, r *apiv1.FinishCarrierRequest,
) (*apiv1.FinishCarrierResponse, error) {
	carrier, err := a.bearerOf(r.Token, token.Authority)
	if err != nil {
		return nil, err
	}
	if carrier.Ordinal == 0 {
		return nil, reason.Forbidden.Errorf("this is a root's own token; send it to Finish, which ends the whole run")
	}
	finishUnder := func(root ident.Root, onlyCheckShared bool) (*pb.OtherRoots, error) {
		request := &pb.FinishCarrier{Root: []byte(root), Carrier: carrier.Key(), OnlyCheckShared: onlyCheckShared}
		return relay.Ask(ctx, a.config.Caller, request, &relay.Call{To: a.shardOf(root.Name()), Writes: true})
	}
	finishElsewhere := func(others *pb.OtherRoots) []error {
		return relay.Concurrently(len(others.Roots), func(i int) error {
			_, err := finishUnder(ident.Root(others.Roots[i]), others.OnlyChecked)
			return err
		})
	}
	// SUSPENDED says that nothing was done, so every root is asked before any records the finish.
	others, err := finishUnder(carrier.Birth, true)
	if err == nil && others.OnlyChecked {
		for _, refusal := range finishElsewhere(others) {
			if errors.Is(refusal, reason.Suspended) {
				return nil, refusal
			}
		}
		others, err = finishUnder(carrier.Birth, false)
	}
	if err != nil {
		return nil, err
	}
	if err := relay.LeastSettled(finishElsewhere(others)); err != nil {
		return nil, reason.OutcomeUnknown.Errorf(
			"not every root of the carrier has recorded its finish (%s); try again", reason.ToProto(err).Message)
	}
	return &apiv1.FinishCarrierResponse{Carrier: carrier.String()}, nil
}

// rowsOfStop returns a function that drops the rows of carriers that are not in a stop. It keeps all of a root's.
func (a *Server) rowsOfStop(
	ctx context.Context, detail *pb.RootDetail,
) (func([]*apiv1.Receipt) []*apiv1.Receipt, error) {
	if detail.Stop == nil {
		return func(rows []*apiv1.Receipt) []*apiv1.Receipt { return rows }, nil
	}
	epoch := &apiv1.RootEpoch{Root: detail.Root.Root, Epoch: detail.Root.Epoch}
	detail, err := a.read(ctx, &pb.Inspect{Root: epoch, Manifest: true})
	if err != nil {
		return nil, err
	}
	listed := map[string]bool{}
	for _, c := range authority.Carriers(detail) {
		listed[c.Id] = true
	}
	return func(rows []*apiv1.Receipt) []*apiv1.Receipt {
		return slices.DeleteFunc(rows, func(row *apiv1.Receipt) bool { return !listed[row.Carrier] })
	}, nil
}

// reviseAll has an amendment put into every certificate that counts its row: its epoch's, and those of the stops
// that have its carrier. A later stop's certificate asks for amendments before it is archived.
func (a *Server) reviseAll(
	ctx context.Context, epoch *apiv1.RootEpoch, carrier ident.Carrier, partition *topology.Group,
) error {
	detail, err := a.read(ctx, &pb.Inspect{Root: epoch})
	epochs := []*apiv1.RootEpoch{epoch}
	for _, stop := range detail.GetStops() {
		if stop.Carriers.Has(carrier) {
			epochs = append(epochs, epochOf(ident.Root(stop.Id)))
		}
	}
	for _, epoch := range epochs {
		if err == nil {
			a.reviseCertificate(ctx, epoch)
			err = a.oweToArchive(ctx, epoch, partition)
		}
	}
	return err
}
