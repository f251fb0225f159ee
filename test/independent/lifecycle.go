package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// The reasons in the certificates of epochs that no operator has revoked.
const finished, expired = "finished", "expired"

// playLifecycle is a story in which one root is suspended and resumed, one finishes, one expires, and some are blocked.
func (s *story) playLifecycle(ctx context.Context, rate int, handOver func()) {
	a, b := s.create(ctx, "a", "first"), s.create(ctx, "b", "second")
	traffic, stopTraffic := context.WithCancel(ctx)
	s.open.Go(func() { s.pump(ctx, traffic.Done(), rate) })
	var born []*carrier
	for _, e := range []*epoch{a, a, a, b, b, a, a, a} {
		born = append(born, s.spawn(ctx, s.plan(e, nil)))
	}
	var others sync.WaitGroup
	others.Go(func() { s.block(ctx) })
	if !slices.Contains(born, nil) {
		// Each of these has the suspended root and one that runs.
		shared := []*carrier{born[0], born[3]}
		s.rebindAll(ctx, shared[:1], b)
		s.rebindAll(ctx, shared[1:], a)
		for round := range 3 {
			sleep(ctx, s.random.upTo(time.Second))
			// One more carrier leaves for the root that runs, while the reports are read.
			others.Go(func() {
				time.Sleep(s.random.upTo(20 * time.Millisecond))
				s.rebind(ctx, born[5+round], b)
			})
			keys := []apiKey{{"operator", s.cluster.File.OperatorKey}, s.securityKey}
			first := s.random.below(len(keys))
			p := s.suspend(ctx, a, keys[first])
			if s.random.oneIn(2) {
				p = s.overlap(ctx, a, p, keys[1-first])
			}
			s.tryPaused(ctx, a, p, born[4])
			s.expectRunning(ctx, shared, a)
			if round == 2 {
				s.end(ctx, s.resolve, s.orderExactly(a), b)
			}
			s.resume(ctx, a, p)
			l := born[1].route(tickets)
			if round < 2 && s.commit(ctx, l, s.newKey(l), round) == nil && ctx.Err() == nil {
				s.flag(suspensionsEnd, "%s was refused after its root was resumed", l)
			}
		}
	}
	s.expire(ctx, handOver)
	s.awaitEnd(ctx, b, func() { s.finish(ctx, b) })
	s.rebindLate(ctx)
	s.tryRevived(ctx, s.allCarriers())
	stopTraffic()
	others.Wait()
	s.open.Wait()
}

// awaitEnd has a resolver at work while something ends the epoch.
func (s *story) awaitEnd(ctx context.Context, e *epoch, end func()) {
	var resolver sync.WaitGroup
	resolving, stop := context.WithCancel(ctx)
	resolver.Go(func() { s.every(resolving, 300*time.Millisecond, func() { s.resolve(ctx, e) }) })
	end()
	s.finalCertificate(ctx, e)
	stop()
	resolver.Wait()
}

// finish uses no key. A carrier's token must not be enough.
func (s *story) finish(ctx context.Context, e *epoch) {
	if born := s.bornUnder(e); len(born) > 0 {
		s.expectRefusal("Finish with a carrier's token", e, gotBlamed,
			s.askWithKey(ctx, "", "Finish", &apiv1.FinishRequest{Token: born[0].token}, &apiv1.RevokeResponse{}))
	}
	s.look(ctx, e)
	s.locked(func() { e.cutSent, e.reason = now(), finished })
	s.persist(ctx, "finishing "+e.String(), func() (bool, error) {
		sent, request := now(), &apiv1.FinishRequest{Token: e.token, WaitMs: new(uint32(500))}
		err := s.askWithKey(ctx, "", "Finish", request, &apiv1.RevokeResponse{})
		if err == nil {
			s.locked(func() { e.sightings = append(e.sightings, sighting{sent, now(), stageAcknowledged}) })
			s.count(finishedCount, 1)
		} else if answerTo(err).isFinal() {
			s.flag(reasonsFit, "finishing %s: %v", e, err)
		}
		return answerTo(err).isFinal() || errors.Is(err, reason.Forced), err
	})
}

// expire renews a root a few times, and then waits for it to end by itself, whatever the wall clocks say.
func (s *story) expire(ctx context.Context, handOver func()) {
	const ttl = 1500 * time.Millisecond
	request := &apiv1.CreateRootRequest{Root: s.name + "/c", Services: s.services, TtlMs: uint32(ttl.Milliseconds())}
	created := now()
	e := &epoch{root: request.Root, number: 1, cutSent: created, issuer: "operator", reason: expired}
	s.persist(ctx, "starting "+e.String(), func() (bool, error) {
		grant := &apiv1.RootGrant{}
		err := s.askAuthority(ctx, "CreateRoot", request, grant)
		e.token = grant.Token
		return answerTo(err).isFinal(), err
	})
	s.locked(func() { s.epochs = append(s.epochs, e) })
	if e.token != "" {
		s.spawn(ctx, s.plan(e, nil))
	}
	renewed := created
	for range s.random.below(4) {
		sleep(ctx, s.random.upTo(ttl))
		sent := now()
		err := s.askAuthority(ctx, "Renew", &apiv1.RenewRequest{Root: e.root, Epoch: 1}, &apiv1.RenewResponse{})
		if err == nil {
			renewed = sent
			s.locked(func() { e.sightings = append(e.sightings, sighting{sent, now(), stageLive}) })
			s.count("renewals", 1)
		} else if errors.Is(err, reason.Revoked) {
			// It may have come further, so this shows only that it was cut by now.
			s.locked(func() { e.sightings = append(e.sightings, sighting{got: now(), stage: stageCut}) })
		}
	}
	handOver()
	// Clocks count in whole milliseconds.
	s.locked(func() { e.cutSent = renewed + instant(ttl-5*time.Millisecond) })
	s.awaitEnd(ctx, e, func() {})
	s.count(expiredCount, 1)
}

// block races the creation of roots against a revoke that blocks their labels.
func (s *story) block(ctx context.Context) {
	labels := s.labels("blocked")
	name := func(n int) string { return fmt.Sprint(s.name, "/blocked-", n) }
	create := func(n int) error {
		request := &apiv1.CreateRootRequest{Root: name(n), Services: s.services, Labels: labels}
		return s.askAuthority(ctx, "CreateRoot", request, &apiv1.RootGrant{})
	}
	expect := func(what string, want reason.Reason, call func() error) {
		s.persist(ctx, what, func() (bool, error) {
			err := call()
			if answerTo(err).isFinal() && reason.Of(err) != want {
				s.flag(blocksHold, "%s: %s got %v, and not %q", s.name, what, err, want)
			}
			return answerTo(err).isFinal(), err
		})
	}
	expect("creating a root", "", func() error { return create(0) })
	const racers = 6
	var racing sync.WaitGroup
	for n := 1; n <= racers; n++ {
		racing.Go(func() {
			time.Sleep(s.random.upTo(30 * time.Millisecond))
			_ = create(n) // What became of it is read below.
		})
	}
	request := &apiv1.RevokeRequest{Labels: labels, Block: true, RequestId: "block " + s.name, Reason: revokeReason,
		WaitMs: new(uint32(500))}
	block := func() error { return s.askAuthority(ctx, "Revoke", request, &apiv1.RevokeResponse{}) }
	expect("blocking", "", block)
	racing.Wait()
	stateOf := func(n int) (state *apiv1.Revocation) {
		s.persist(ctx, "looking at "+name(n), func() (bool, error) {
			state = &apiv1.Revocation{}
			err := s.askAuthority(ctx, "GetRevocation", &apiv1.RootEpoch{Root: name(n)}, state)
			return answerTo(err).isFinal(), err
		})
		return state
	}
	for n := range racers + 1 {
		if state := stateOf(n); state.State == "live" {
			s.flag(blocksHold, "%s is live after its labels were blocked", name(n))
		}
	}
	expect("creating a blocked root", reason.Forbidden, func() error { return create(racers + 1) })
	expect("reauthorizing a blocked root", reason.Forbidden, func() error {
		next := &apiv1.ReauthorizeRequest{Root: name(0), AfterEpoch: 1}
		return s.askAuthority(ctx, "Reauthorize", next, &apiv1.RootGrant{})
	})
	expect("unblocking", "", func() error {
		lift := &apiv1.UnblockRequest{Labels: labels, RequestId: "unblock " + s.name}
		return s.askAuthority(ctx, "Unblock", lift, &apiv1.UnblockResponse{})
	})
	expect("creating an unblocked root", "", func() error { return create(racers + 2) })
	expect("blocking again with the old id", "", block)
	expect("creating a root after that", "", func() error { return create(racers + 3) })
	if state := stateOf(racers + 2); state.State != "live" && ctx.Err() == nil {
		s.flag(blocksHold, "a late copy of a block has left %v", state)
	}
	s.count(blocksCount, 1)
}
