package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

const revokeReason = "independent check"

func (s *story) newEpoch(ctx context.Context, root string, number uint32,
	grant func() (*apiv1.RootGrant, error)) *epoch {
	e := &epoch{root: root, number: number, cutSent: never, issuer: "operator"}
	s.insist(ctx, "starting "+e.String(), func() error {
		got, err := grant()
		e.token = got.GetToken()
		if err == nil && got.Epoch != number {
			s.flag(revokesHitTheirSet, "starting %s gave epoch %d", e, got.Epoch)
		}
		return err
	})
	s.locked(func() { s.epochs = append(s.epochs, e) })
	return e
}

func (s *story) labels(wave string) map[string]string {
	return map[string]string{"story": s.name, "wave": wave}
}

func (s *story) create(ctx context.Context, suffix, wave string) *epoch {
	request := &apiv1.CreateRootRequest{Root: s.name + "/" + suffix, Services: s.services,
		Labels: s.labels(wave)}
	return s.newEpoch(ctx, request.Root, 1,
		func() (*apiv1.RootGrant, error) { return s.client.CreateRoot(ctx, request) })
}

func (s *story) reauthorize(ctx context.Context, after *epoch) *epoch {
	request := &apiv1.ReauthorizeRequest{Root: after.root, AfterEpoch: after.number}
	return s.newEpoch(ctx, after.root, after.number+1,
		func() (*apiv1.RootGrant, error) { return s.client.Reauthorize(ctx, request) })
}

// plan names a new child, of an epoch itself or of a carrier.
func (s *story) plan(under *epoch, parent *carrier) *spawn {
	child := &spawn{under: under, parent: parent, services: s.services, firstSent: never, revokedAt: never}
	if parent != nil {
		child.services = slices.Clone(parent.origin.services)
		for len(child.services) > 1 && s.random.oneIn(2) {
			at := s.random.below(len(child.services))
			child.services = slices.Delete(child.services, at, at+1)
		}
	}
	s.locked(func() {
		child.name = fmt.Sprintf("%s-n%d", s.name, len(s.spawns))
		s.spawns[child.name] = child
	})
	return child
}

func (s *story) spawn(ctx context.Context, child *spawn) (born *carrier) {
	s.persist(ctx, "spawning "+child.name, func() (done bool, err error) {
		born, err = s.spawnOnce(ctx, child)
		return answerTo(err).isFinal(), err
	})
	return born
}

func (s *story) spawnOnce(ctx context.Context, child *spawn) (*carrier, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err() // Its parent may never have got a token.
	}
	request := &apiv1.SpawnRequest{Carriers: []*apiv1.CarrierSpec{{Name: child.name, Kind: "task",
		Services: child.services, Allow: child.allow}}}
	if child.parent == nil {
		request.Token = child.under.token
	} else {
		request.Token = child.parent.token
	}
	sent, reply, err := now(), &apiv1.SpawnResponse{}, error(nil)
	if s.random.oneIn(3) {
		err = s.askAuthority(ctx, "Spawn", request, reply)
	} else {
		answered := make(chan error, 1)
		s.client.SpawnFunc(ctx, request, client.Options{Once: true, Timeout: callTimeout},
			func(r *apiv1.SpawnResponse, err error) {
				reply = r
				answered <- err
			})
		err = <-answered
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch answerTo(err) {
	case gotFirst:
		child.firstSent, child.given = min(child.firstSent, sent), append(child.given, interval{sent, now()})
		return s.noteBirth(child, reply.Carriers[0]), nil
	case gotMaybe:
		child.firstSent = min(child.firstSent, sent)
	case gotNothing:
		child.refusal = err
	case gotRevoked:
		child.revokedAt = min(child.revokedAt, now())
	case gotBlamed, gotKeyReused:
		if !errors.Is(err, reason.Unauthenticated) || !s.rotation.record().mayRefuse(s.began, now()) {
			s.flag(reasonsFit, "spawning %s: %v", child.name, err)
		}
	}
	return nil, err
}

func (s *story) noteBirth(child *spawn, born *apiv1.SpawnedCarrier) *carrier {
	addOnce(&child.ids, born.Id)
	if known := s.carrier(born.Id); known != nil {
		if known.origin != child {
			s.flag(spawnsMakeNoTwins, "%s is both %s and %s", born.Id, known.origin.name, child.name)
		}
		return known
	}
	at := slices.IndexFunc(s.epochs, func(e *epoch) bool { return strings.HasPrefix(born.Id, e.String()+"/") })
	if at < 0 {
		return nil
	}
	c := &carrier{id: born.Id, token: born.Token, birth: s.epochs[at], origin: child, minted: now()}
	for _, service := range child.services {
		c.routes = append(c.routes, &route{carrier: c, service: service})
	}
	s.carriers = append(s.carriers, c)
	return c
}

// order is a revoke, and the epochs that it must mean.
type order struct {
	request *apiv1.RevokeRequest
	epochs  []*epoch
}

func requestID(first *epoch) string { return "end " + first.String() }

// preview makes a dry run under the id that a later revoke may use for another set. It must neither cut nor fix a set.
func (s *story) preview(ctx context.Context, e *epoch) {
	request := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: e.root}}, RequestId: requestID(e),
		Reason: revokeReason, DryRun: true}
	reply := &apiv1.RevokeResponse{}
	err := s.askAuthority(ctx, "Revoke", request, reply)
	if set := reply.Revocations; answerTo(err).isFinal() &&
		(len(set) != 1 || s.epoch(set[0].Root, set[0].Epoch) != e || stageOf(set[0]) != stageLive) {
		s.flag(revokesHitTheirSet, "a dry run for %s got %v, %v", e, set, err)
	}
}

// order names the epochs exactly, or as the newest of their roots. The first wave may go by its labels.
func (s *story) order(epochs ...*epoch) *order {
	request := &apiv1.RevokeRequest{Reason: revokeReason,
		WaitMs: proto.Uint32(uint32(pick(s.random, []int{0, 20, 500, 2000})))}
	exact := s.random.oneIn(3)
	if !exact || len(epochs) == 1 {
		request.RequestId = requestID(epochs[0])
	}
	if !exact && len(epochs) > 1 && !s.random.oneIn(4) {
		request.Labels = s.labels("first")
		s.count("revokes by label", 1)
		return &order{request, epochs}
	}
	for _, e := range epochs {
		ref := &apiv1.RootEpoch{Root: e.root}
		if exact {
			ref.Epoch = e.number
		}
		request.Roots = append(request.Roots, ref)
	}
	return &order{request, epochs}
}

func (s *story) orderExactly(epochs ...*epoch) *order {
	o := &order{&apiv1.RevokeRequest{Reason: revokeReason}, slices.Compact(epochs)}
	for _, e := range o.epochs {
		o.request.Roots = append(o.request.Roots, e.ref())
	}
	return o
}

// revoke asks any node, until the answer is success or FORCED.
func (s *story) revoke(ctx context.Context, o *order) {
	s.persist(ctx, "revoking "+o.epochs[0].String(), func() (bool, error) {
		sent, reply := now(), &apiv1.RevokeResponse{}
		err := s.askAuthority(ctx, "Revoke", o.request, reply)
		switch a := answerTo(err); {
		case a == gotNothing:
			s.look(ctx, o.epochs[0])
			return false, err
		case a > gotNothing:
			s.flag(reasonsFit, "revoking %s: %v", o.epochs[0], err)
			return true, err
		}
		if failure, ok := errors.AsType[*reason.Error](err); ok {
			reply.Revocations = failure.Revocations
		}
		s.noteRevoke(o, sent, reply.Revocations, reason.Of(err))
		return err == nil || errors.Is(err, reason.Forced), err
	})
}

func (s *story) noteRevoke(o *order, sent instant, states []*apiv1.Revocation, said reason.Reason) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range o.epochs {
		e.cutSent = min(e.cutSent, sent)
	}
	if said == reason.OutcomeUnknown {
		s.count("revoke calls with an unknown outcome", 1)
		return
	}
	var named []*epoch
	var fits reason.Reason
	for _, state := range states {
		e, stage := s.epoch(state.Root, state.Epoch), stageOf(state)
		if !slices.Contains(o.epochs, e) || stage == stageLive {
			continue
		}
		addOnce(&named, e)
		e.noteState(sent, state)
		if stage == stageCut {
			fits = reason.Pending
		} else if stage == stageForced && fits == "" {
			fits = reason.Forced
		}
	}
	if len(named) != len(o.epochs) || len(states) != len(named) || said != fits {
		s.flag(revokesHitTheirSet, "%v meant %v, and got %q with %v", o.request, o.epochs, said, states)
	}
}

func stageOf(state *apiv1.Revocation) stage {
	switch {
	case state.Acknowledged:
		return stageAcknowledged
	case state.Forced:
		return stageForced
	case state.State == "live":
		return stageLive
	}
	return stageCut
}

func (s *story) look(ctx context.Context, e *epoch) {
	sent, state := now(), &apiv1.Revocation{}
	if s.askAuthority(ctx, "GetRevocation", e.ref(), state) == nil {
		s.locked(func() { e.noteState(sent, state) })
	}
}

func (e *epoch) noteState(sent instant, state *apiv1.Revocation) {
	// A new leader may say that it cannot confirm an acknowledgement yet, which withdraws none.
	if state.Unconfirmed && stageOf(state) == stageCut {
		return
	}
	own := stageOf(state)
	if e.isStop() {
		e.wholeSightings = append(e.wholeSightings, sighting{sent, now(), own})
	}
	if state.Drained {
		own = stageAcknowledged
	}
	e.sightings = append(e.sightings, sighting{sent, now(), own})
	// An entry that is brief names no survivors.
	if own >= stageAcknowledged && !state.Brief {
		e.shown = append(e.shown, state)
	}
}

// repeatLate sends old calls again, now that the root has a second epoch with the same labels.
func (s *story) repeatLate(ctx context.Context, o *order, second *epoch) {
	s.revoke(ctx, o)
	for _, e := range o.epochs {
		s.createLate(ctx, e)
	}
	if id := o.request.RequestId; id != "" {
		other := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: second.root}}, RequestId: id,
			Reason: revokeReason}
		s.expectRefusal("a request id with another selector", second, gotKeyReused,
			s.askAuthority(ctx, "Revoke", other, &apiv1.RevokeResponse{}))
		other.Roots = []*apiv1.RootEpoch{second.ref()}
		s.expectRefusal("a request id with other exact epochs", second, gotKeyReused,
			s.askAuthority(ctx, "Revoke", other, &apiv1.RevokeResponse{}))
	}
	s.look(ctx, second)
}

func (s *story) createLate(ctx context.Context, e *epoch) {
	request := &apiv1.CreateRootRequest{Root: e.root, Services: services}
	if s.askAuthority(ctx, "CreateRoot", request, &apiv1.RootGrant{}) == nil {
		s.flag(revokesHitTheirSet, "a late CreateRoot of %s succeeded", e)
	}
}

// reauthorizeLate repeats the call that started an epoch which has since ended.
func (s *story) reauthorizeLate(ctx context.Context, after *epoch) {
	grant := &apiv1.RootGrant{}
	if s.askAuthority(ctx, "Reauthorize", &apiv1.ReauthorizeRequest{Root: after.root, AfterEpoch: after.number},
		grant) == nil {
		s.flag(revokesHitTheirSet, "a late Reauthorize after %s gave epoch %d", after, grant.Epoch)
	}
}

// expectRefusal allows one final answer. A fault may prevent any.
func (s *story) expectRefusal(what string, e *epoch, want answer, err error) {
	if a := answerTo(err); a.isFinal() && a != want {
		s.flag(reasonsFit, "%s of %s got %v", what, e, err)
	}
}

// sendBadInput makes calls that must change nothing. The rest of the history shows whether they did.
func (s *story) sendBadInput(ctx context.Context, e *epoch) {
	blamed := func(what string, err error) { s.expectRefusal(what, e, gotBlamed, err) }
	misspelt := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{e.ref(), {Root: e.root + "?", Epoch: 1}}}
	blamed("a revoke with a misspelt root", s.askAuthority(ctx, "Revoke", misspelt, &apiv1.RevokeResponse{}))
	_, err := s.commitJSON(ctx, pick(s.random, s.nodesOf(tickets)), tickets,
		&apiv1.CommitRequest{Token: e.token, Key: "bad"})
	blamed("an effect with the root's own token", err)
	empty := &apiv1.RevokeRequest{RequestId: "empty " + e.String(), Reason: revokeReason}
	blamed("a revoke with no selector", s.askAuthority(ctx, "Revoke", empty, &apiv1.RevokeResponse{}))
	if born := s.bornUnder(e); len(born) > 0 {
		c := born[0]
		_, err = s.commitJSON(ctx, pick(s.random, s.nodesOf(tickets)), tickets,
			&apiv1.CommitRequest{Token: c.token[:len(c.token)/2], Key: "bad"})
		blamed("an effect with half a token", err)
		unborn := &apiv1.RebindRequest{Carriers: []string{c.id}, ToRoot: e.root, ToEpoch: e.number + 9}
		blamed("a rebind to an unknown epoch", s.askAuthority(ctx, "Rebind", unborn, &apiv1.RebindResponse{}))
		renamed := &apiv1.SpawnRequest{Token: e.token,
			Carriers: []*apiv1.CarrierSpec{{Name: c.origin.name, Kind: "job", Services: c.origin.services}}}
		s.expectRefusal("a name with another kind", e, gotKeyReused,
			s.askAuthority(ctx, "Spawn", renamed, &apiv1.SpawnResponse{}))
	}
	s.look(ctx, e)
}

const callTimeout = 4 * time.Second
