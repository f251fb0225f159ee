package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// playStops is a story in which carriers finish, and some are stopped while their roots run on.
func (s *story) playStops(ctx context.Context, rate int, handOver func()) {
	a, b := s.create(ctx, "a", "first"), s.create(ctx, "b", "second")
	traffic, stopTraffic := context.WithCancel(ctx)
	s.open.Go(func() { s.pump(ctx, traffic.Done(), rate) })
	underRoot := func() *carrier { return s.spawn(ctx, s.plan(a, nil)) }
	under := func(parent *carrier) *carrier { return s.spawn(ctx, s.plan(nil, parent)) }
	top, sibling, shared := underRoot(), underRoot(), underRoot()
	child, mover, stayer := under(top), under(top), under(shared)
	grandchild, follower := under(child), under(stayer)
	if family := []*carrier{top, child, grandchild, mover}; len(s.allCarriers()) == len(s.spawns) {
		s.rebindAll(ctx, []*carrier{mover, shared, follower}, b)
		s.finishCarrier(ctx, sibling)
		s.finishCarrier(ctx, pick(s.random, family))
		s.dwell()
		if s.random.oneIn(2) {
			s.stopCarrier(ctx, child, []*carrier{child, grandchild}, a, b)
		}
		s.stopCarrier(ctx, top, family, a, b)
		// If a racing rebind has taken the top to the other root, its stop takes the mover there too.
		if s.stopOf(top, b) == nil {
			s.expectRunning(ctx, []*carrier{mover}, a)
		}
		s.stopCarrier(ctx, shared, []*carrier{shared, stayer, follower}, a, b)
		s.finishCarrier(ctx, pick(s.random, family))
		s.tryRevived(ctx, s.allCarriers())
		s.dwell()
		s.expectRunning(ctx, []*carrier{sibling}, b)
	}
	handOver()
	s.end(ctx, s.resolve, s.orderExactly(a), b)
	s.end(ctx, s.resolve, s.orderExactly(b), a)
	s.rebindLate(ctx)
	stopTraffic()
	s.open.Wait()
}

// stopCarrier has the carrier's family spawn, finish, take permits and move to another root while the stop is made.
func (s *story) stopCarrier(ctx context.Context, named *carrier, family []*carrier, birth, other *epoch) {
	const spread = 12 * time.Millisecond
	var racers sync.WaitGroup
	for _, race := range []func(*carrier){
		func(c *carrier) { s.spawn(ctx, s.plan(nil, c)) },
		func(c *carrier) { s.rebind(ctx, c, other) },
		func(c *carrier) { s.finishCarrier(ctx, c) },
		func(c *carrier) {
			if l := c.route(vault); l != nil {
				s.hold(ctx, l, s.newKey(l))
			}
		},
	} {
		racers.Go(func() {
			time.Sleep(s.random.upTo(spread))
			race(pick(s.random, family))
		})
	}
	resolving, stopResolving := context.WithCancel(ctx)
	for _, e := range []*epoch{birth, other} {
		racers.Go(func() { s.every(resolving, 300*time.Millisecond, func() { s.resolve(ctx, e) }) })
	}
	time.Sleep(spread / 3)
	firstSent := now()
	s.persist(ctx, "stopping "+named.id, func() (bool, error) {
		sent := now()
		states, err := s.askToStop(ctx, named)
		for _, state := range states {
			if e := s.noteStop(named, firstSent, sent, state); e != nil {
				_, _ = s.readCertificate(ctx, e) // It may be provisional. The final one is read below.
			}
		}
		if errors.Is(err, reason.Revoked) {
			s.flag(reasonsFit, "stopping %s: %v", named.id, err)
		}
		return s.noteStopAnswer(named, states, err), err
	})
	stopResolving()
	racers.Wait()
	for _, e := range s.stops {
		s.finalCertificate(ctx, e)
	}
	s.repeatStops(ctx)
}

func (s *story) askToStop(ctx context.Context, named *carrier) ([]*apiv1.Revocation, error) {
	request := &apiv1.RevokeCarrierRequest{Carrier: named.id, Reason: revokeReason, WaitMs: new(uint32(500))}
	reply := &apiv1.RevokeResponse{}
	err := s.askAuthority(ctx, "RevokeCarrier", request, reply)
	if failure, ok := errors.AsType[*reason.Error](err); ok {
		return failure.Revocations, err
	}
	return reply.Revocations, err
}

// noteStopAnswer reports whether the answer is final.
func (s *story) noteStopAnswer(named *carrier, states []*apiv1.Revocation, err error) bool {
	switch a := answerTo(err); {
	case a > gotRevoked:
		s.flag(reasonsFit, "stopping %s: %v", named.id, err)
	case a.isFinal() || errors.Is(err, reason.Forced):
		s.locked(func() { s.stopAnswers = append(s.stopAnswers, stopAnswer{named, now(), reason.Of(err), states}) })
	default:
		return false
	}
	return true
}

// stopLate comes after the last revoke. It repeats each stop, and names a carrier that something else has ended.
func (s *story) stopLate(ctx context.Context) {
	if carriers := s.allCarriers(); len(carriers) > 0 {
		s.repeatStops(ctx, pick(s.random, carriers))
	}
}

// repeatStops names some carriers that have ended, and again all that were named before.
func (s *story) repeatStops(ctx context.Context, ended ...*carrier) {
	s.locked(func() {
		for _, a := range s.stopAnswers {
			addOnce(&ended, a.named)
		}
	})
	for _, named := range ended {
		s.persist(ctx, "stopping "+named.id+" again", func() (bool, error) {
			sent := now()
			states, err := s.askToStop(ctx, named)
			s.locked(func() {
				for _, state := range states {
					if e := s.revocationOf(state); e != nil {
						e.noteState(sent, state)
					}
				}
			})
			return s.noteStopAnswer(named, states, err), err
		})
	}
}

func (s *story) noteStop(named *carrier, firstSent, sent instant, state *apiv1.Revocation) *epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	under := s.epoch(state.Stop.GetRoot(), state.Stop.GetEpoch())
	e := s.stopOf(named, under)
	if under == nil || state.Stop.Carrier != named.id || e != nil && e.root != state.Root {
		s.flag(stopsTakeTheirSet, "stopping %s gave %v", named.id, state)
		return nil
	}
	if e == nil {
		e = &epoch{root: state.Root, number: state.Epoch, cutSent: firstSent, issuer: under.issuer}
		e.stop, s.stops = stop{named, under}, append(s.stops, e)
	}
	e.noteState(sent, state)
	return e
}

// finishCarrier uses no key.
func (s *story) finishCarrier(ctx context.Context, c *carrier) {
	sent, request := now(), &apiv1.FinishCarrierRequest{Token: c.token}
	s.insist(ctx, "finishing "+c.id, func() error {
		return s.askWithKey(ctx, "", "FinishCarrier", request, &apiv1.FinishCarrierResponse{})
	})
	s.locked(func() { c.finishes = append(c.finishes, interval{sent, now()}) })
}
