package authorityapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// Suspend implements apiv1.AuthorityServer.
func (a *Server) Suspend(ctx context.Context, r *apiv1.SuspendRequest) (*apiv1.SuspendResponse, error) {
	ctx = a.withStanding(ctx)
	selection := &apiv1.RevokeRequest{Roots: r.Roots, Labels: r.Labels, Issuer: r.Issuer, RequestId: r.RequestId}
	actor, err := a.authorizeSuspension(ctx, selection, !allHaveEpochs(r.Roots))
	if err := cmp.Or(err, limits.OptionalText("reason", r.Reason, limits.Reason)); err != nil {
		return nil, err
	}
	until := time.Now().Add(waitOf(ctx, r.WaitMs))
	if r.RequestId != "" {
		selection.RequestId = revocation.SuspendPin(r.RequestId)
	}
	targets, err := a.targets(ctx, selection, actor)
	if errors.Is(err, errNoMatch) {
		return nil, reason.NotFound.Errorf(
			"the selector matches no live root that this key may stop, or matched none when this requestId was first " +
				"used, so nothing was suspended; check it with ListRoots")
	} else if err != nil {
		return nil, err
	}
	unchecked := a.claimID(ctx, selection)
	if unchecked != nil && !errors.Is(unchecked, errIDUnchecked) {
		return nil, unchecked
	}
	id := cmp.Or(r.RequestId, rand.Text())
	changes, err := a.changeSuspensions(ctx, targets.own, until, func(c chunk[ident.Root]) suspensionRequest {
		return &pb.Suspend{
			Roots: keysOf(c.items), Actor: actor, Reason: revocation.Reason(r.Reason),
			RequestId: id, MadeUpId: id != r.RequestId,
		}
	})
	if err := cmp.Or(err, targets.unfinished()); err != nil {
		return nil, err
	}
	// PENDING, FORCED and OVERRULED are true whatever the id has meant. A success would say that it means this set.
	response, err := concludeSuspend(changes)
	if err := cmp.Or(err, unchecked); err != nil {
		return nil, err
	}
	return response, nil
}

func (a *Server) authorizeSuspension(ctx context.Context, s *apiv1.RevokeRequest, needsID bool) (string, error) {
	actor, err := a.authorize(ctx, access.Revoker, access.LimitedRevoker)
	err = cmp.Or(err, checkEpochs(s.Roots), checkSelector(s.Labels, s.Issuer),
		limits.OptionalText("requestId", s.RequestId, limits.RequestID))
	switch selects := len(s.Labels) > 0 || s.Issuer != ""; {
	case err != nil:
		return "", err
	case selects == (len(s.Roots) > 0):
		return "", reason.Invalid.Errorf("nothing was changed; send either roots, or labels and an issuer")
	case needsID && s.RequestId == "":
		return "", reason.Invalid.Errorf(
			"a call by selector, or without an epoch, needs a requestId, so that a retry means the same epochs; " +
				"add a unique one")
	}
	return actor, nil
}

func concludeSuspend(changes []*suspensionChange) (*apiv1.SuspendResponse, error) {
	out := &apiv1.SuspendResponse{}
	var states, pending, forced, resumed []*apiv1.Revocation
	for _, c := range changes {
		switch states = append(states, c.Revocation); {
		case c.runsSomewhere || c.Revocation.State == stateLive && c.Revocation.Suspension == nil:
			resumed = append(resumed, c.Revocation)
		case len(c.Revocation.WaitingOn) > 0:
			pending = append(pending, c.Revocation)
		case c.abandoned || c.Revocation.Forced:
			forced = append(forced, c.Revocation)
		case c.Revocation.Suspension != nil:
			out.Suspensions = append(out.Suspensions, c.Revocation.Suspension)
		default:
			out.Revoked = append(out.Revoked, c.epoch())
		}
	}
	var failure *reason.Error
	switch {
	case len(resumed) > 0:
		failure = reason.Overruled.Errorf("%d of %d epochs have been resumed since this request suspended them: %s; "+
			"to suspend them again, send a new requestId",
			len(resumed), len(states), phrase.SomeOf(resumed, spellEpoch))
	case len(pending) > 0:
		failure = reason.Pending.Errorf("%d of %d epochs are being suspended, and effects may still land: %s; "+
			"the suspension goes on, so repeat this call",
			len(pending), len(states), phrase.SomeOf(pending, spellStep))
	case len(forced) > 0:
		failure = reason.Forced.Errorf("%d of %d epochs start no new effect, but an operator abandoned a permit "+
			"whose effect may still land: %s", len(forced), len(states), phrase.SomeOf(forced, spellEpoch))
	default:
		out.Revocations = states
		return out, nil
	}
	failure.Revocations = shorten(states)
	return nil, failure
}

func spellStep(state *apiv1.Revocation) string {
	return spellEpoch(state) + " (waiting for " + phrase.SomeOf(state.WaitingOn, spellWait) + ")"
}

// Resume implements apiv1.AuthorityServer.
func (a *Server) Resume(ctx context.Context, r *apiv1.ResumeRequest) (*apiv1.ResumeResponse, error) {
	ctx = a.withStanding(ctx)
	selection := &apiv1.RevokeRequest{Roots: r.Roots, Labels: r.Labels, Issuer: r.Issuer, RequestId: r.RequestId}
	actor, err := a.authorizeSuspension(ctx, selection, len(r.Roots) == 0)
	if err != nil {
		return nil, err
	}
	if r.Suspension != 0 && (len(r.Roots) != 1 || !allHaveEpochs(r.Roots)) {
		return nil, reason.Invalid.Errorf("a suspension's number belongs to one epoch; send one root, with its epoch")
	}
	if r.Suspension != 0 && r.SuspendedBy != "" {
		return nil, reason.Invalid.Errorf("nothing was resumed; send a suspension's number or its key, and not both")
	}
	until := time.Now().Add(waitOf(ctx, r.WaitMs))
	roots, numbers, owner := rootsOf(r.Roots), []uint32{r.Suspension}, ""
	if limit := a.reachOf(ctx); limit != nil {
		if cmp.Or(r.SuspendedBy, actor) != actor {
			return nil, limit.refuse("ending another key's suspension")
		}
		owner = actor // A number names no key, so the shard checks whose it is.
	}
	if r.Suspension == 0 {
		owner = cmp.Or(r.SuspendedBy, actor)
		if roots, numbers, err = a.suspensionsToEnd(ctx, selection, actor, owner); err != nil {
			return nil, err
		}
	}
	if err := a.checkReach(ctx, a.reachOf(ctx), roots); err != nil {
		return nil, err
	}
	changes, err := a.changeSuspensions(ctx, roots, until, func(c chunk[ident.Root]) suspensionRequest {
		// Another key may have used the request id first, so the shard checks the owner.
		request := &pb.Resume{Roots: keysOf(c.items), Actor: actor, Owner: owner}
		for _, place := range c.places {
			request.Numbers = append(request.Numbers, numbers[place])
		}
		return request
	})
	if err != nil {
		return nil, err
	}
	endedSome := false
	for i, c := range changes {
		endedSome = endedSome || numbers[i] != 0 && !c.notResumed
	}
	isAnothers := func(s *apiv1.Suspension) bool { return s.Number == r.Suspension && s.SuspendedBy != actor }
	if limit := a.reachOf(ctx); limit != nil && r.Suspension != 0 &&
		slices.ContainsFunc(revocation.Suspensions(changes[0].Revocation), isAnothers) {
		return nil, limit.refuse("ending another key's suspension")
	}
	return concludeResume(changes, endedSome)
}

// suspensionsToEnd returns the epochs that a Resume means, and the number of the owner's suspension that each had when
// the request id was first used, or 0.
func (a *Server) suspensionsToEnd(
	ctx context.Context, s *apiv1.RevokeRequest, actor, owner string,
) ([]ident.Root, []uint32, error) {
	roots := distinct(rootsOf(s.Roots))
	claim := pinClaim{selector: digestSelector(s, roots), actor: actor}
	if s.RequestId != "" {
		claim.requestID = revocation.ResumePin(s.RequestId)
	}
	// Each pinned key is a root's, followed by the number.
	pinned, whole, err := a.pinned(ctx, claim)
	if err == nil && !whole {
		if pinned, err = a.findSuspensions(ctx, s, roots, owner); err == nil {
			pinned, err = a.fix(ctx, claim, pinned)
		}
	}
	if err == nil && len(pinned) == 0 {
		err = reason.NotFound.Errorf("the selector matches no suspended root that this key may resume, or matched " +
			"none when this requestId was first used, so nothing was resumed; check it with ListRoots")
	}
	numbers := make([]uint32, len(pinned))
	for i, key := range pinned {
		pinned[i], numbers[i] = key[:len(key)-4], binary.BigEndian.Uint32([]byte(key[len(key)-4:]))
	}
	return pinned, numbers, err
}

func (a *Server) findSuspensions(
	ctx context.Context, s *apiv1.RevokeRequest, roots []ident.Root, owner string,
) (keys []ident.Root, err error) {
	if len(s.Roots) == 0 {
		if roots, err = a.match(ctx, s.Labels, s.Issuer); err == nil {
			var sorted reached
			sorted, err = a.sortByReach(ctx, a.reachOf(ctx), roots)
			roots, err = sorted.own, cmp.Or(err, sorted.doubt)
		}
	} else {
		err = a.checkReach(ctx, a.reachOf(ctx), roots)
	}
	if err != nil {
		return nil, err
	}
	states, err := a.look(ctx, roots)
	if err != nil {
		return nil, err
	}
	if len(s.Roots) == 0 {
		states = slices.DeleteFunc(states, func(state *apiv1.Revocation) bool { return state.Suspension == nil })
	}
	for i, root := range rootsOf(states) {
		number := uint32(0)
		for _, standing := range revocation.Suspensions(states[i]) {
			if standing.SuspendedBy == owner {
				number = standing.Number
			}
		}
		keys = append(keys, ident.Root(binary.BigEndian.AppendUint32([]byte(root), number)))
	}
	return distinct(keys), nil
}

// concludeResume gives a reason that denies any change only if none of the suspensions that the request means has
// ended. An earlier attempt may have ended one.
func concludeResume(changes []*suspensionChange, endedSome bool) (*apiv1.ResumeResponse, error) {
	out := &apiv1.ResumeResponse{}
	var states, pending, suspended []*apiv1.Revocation
	for _, c := range changes {
		switch states = append(states, c.Revocation); {
		case c.Revocation.State != stateLive:
			out.Revoked = append(out.Revoked, c.epoch())
		case c.Revocation.Suspension != nil:
			suspended = append(suspended, c.Revocation)
		case len(c.Revocation.WaitingOn) > 0:
			pending = append(pending, c.Revocation)
		default:
			out.Resumed = append(out.Resumed, c.epoch())
		}
	}
	var failure *reason.Error
	switch {
	case len(out.Revoked) == len(states) && endedSome:
		failure = reason.Overruled.Errorf("the suspension has ended, so effects may have committed, and a revoke has "+
			"come since (%s); Reauthorize starts a new epoch", phrase.SomeOf(states, spellEpoch))
	case len(out.Revoked) == len(states):
		failure = reason.Revoked.Errorf("a revoke is never undone, so nothing was resumed (%s); "+
			"Reauthorize starts a new epoch", phrase.SomeOf(states, spellEpoch))
	case len(suspended) > 0:
		failure = reason.Invalid.Errorf("%d of %d epochs stay suspended, by another key or by a later call: %s; "+
			"%d run again; to end one of those suspensions, give its number or its key (--suspension, --suspended-by)",
			len(suspended), len(states), phrase.SomeOf(suspended, spellSuspended), len(out.Resumed)+len(pending))
		if endedSome {
			failure.Reason = reason.Overruled
		}
	case len(pending) > 0:
		failure = reason.Pending.Errorf("%d of %d epochs are resumed, and some services may still refuse them: %s; "+
			"they will hear of it without another call", len(pending), len(states), phrase.SomeOf(pending, spellStep))
	default:
		return out, nil
	}
	failure.Revocations = shorten(states)
	return nil, failure
}

func spellSuspended(state *apiv1.Revocation) string {
	spell := func(s *apiv1.Suspension) string {
		return fmt.Sprintf("suspension %d by %s: %.80q", s.Number, s.SuspendedBy, s.Reason)
	}
	return spellEpoch(state) + " (" + phrase.SomeOf(revocation.Suspensions(state), spell) + ")"
}

type suspensionRequest = replica.Request[*pb.SuspensionStates]

// changeSuspensions sends each shard its request, and then waits for the partitions. Like a cut, the
// request does not stop halfway because its caller hung up. A request that fails ends the wait, so that the caller
// repeats it soon.
func (a *Server) changeSuspensions(
	ctx context.Context, roots []ident.Root, until time.Time, requestFor func(chunk[ident.Root]) suspensionRequest,
) ([]*suspensionChange, error) {
	changes := make([]*suspensionChange, len(roots))
	following, stop := context.WithCancel(ctx)
	defer stop()
	m := a.config.Caller.Map()
	turns := newTurns(m, len(roots), suspensionsAtOnce)
	err := eachChunk(m, roots, ident.Root.Slot, rootsPerChunk, func(c chunk[ident.Root]) error {
		request, call := requestFor(c), &relay.Call{To: c.shard, Writes: true, Urgent: true}
		_, resumes := request.(*pb.Resume)
		if resumes {
			call.Allowed = a.stillHas(ctx, access.Revoker, access.LimitedRevoker)
		}
		var reply *pb.SuspensionStates
		err := turns.take(c.shard, func() (err error) {
			reply, err = relay.Ask(context.Background(), a.config.Caller, request, call)
			return err
		})
		if err := cmp.Or(err, relay.CheckAnswers(c.shard, len(reply.GetStates()), len(c.items))); err != nil {
			stop()
			return err
		}
		for i, change := range a.followSteps(following, reply.States, resumes, until) {
			changes[c.places[i]] = change
		}
		return nil
	})
	if err != nil && slices.ContainsFunc(changes, func(c *suspensionChange) bool { return c != nil }) {
		err = reason.OutcomeUnknown.Errorf("only some of the epochs are known to have changed: %s; "+
			"repeat this call, with the same requestId if it has one", reason.ToProto(err).Message)
	}
	return changes, cmp.Or(err, a.checkKeyAfter(ctx))
}
