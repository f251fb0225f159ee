package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

const (
	massRevokesCount = "mass revokes"
	hangUpsCount     = "mass revokes whose caller hung up"
	// massRacers is how many calls of each kind race a mass revoke, and massSpread is for how long.
	// The root that takes the racers in must have room for twice as many.
	massRacers, massSpread = 24, 400 * time.Millisecond
)

// playMass revokes many roots in one call, which a shard then cuts in lots. Rebinds, spawns, permits and the revokes of
// single roots race it. Few certificates are read meanwhile, since a reader makes a root pass the others.
func (s *story) playMass(ctx context.Context, roots, rate int, handOver func()) {
	refuge, doomed := s.create(ctx, "refuge", "second"), s.createMany(ctx, roots)
	carriers := s.allCarriers()
	if ctx.Err() != nil {
		return
	}
	traffic, stopTraffic := context.WithCancel(ctx)
	s.open.Go(func() { s.pump(ctx, traffic.Done(), rate) })
	movers := carriers[:1]
	s.rebindAll(ctx, movers, refuge)
	_ = each(carriers[:len(carriers)/8], func(c *carrier) error { // None returns an error.
		s.rebindAll(ctx, []*carrier{c}, pick(s.random, doomed))
		return nil
	})
	s.dwell()

	o := pick(s.random, []*order{s.order(doomed...), s.orderExactly(doomed...)})
	racers := s.raceMass(ctx, o, carriers, refuge)
	if s.random.oneIn(2) {
		s.hangUp(ctx, o)
	}
	s.revoke(ctx, o)
	s.expectRunning(ctx, movers, movers[0].birth)
	s.streamCertificates(ctx, doomed)
	racers.Wait()
	s.count(massRevokesCount, 1)

	handOver()
	s.end(ctx, s.resolve, s.order(refuge), refuge)
	s.probe(ctx)
	stopTraffic()
	s.open.Wait()
}

// createMany gives each root one carrier.
func (s *story) createMany(ctx context.Context, roots int) []*epoch {
	const atOnce = 32
	epochs := make([]*epoch, roots)
	var creating errgroup.Group
	creating.SetLimit(atOnce)
	for i := range epochs {
		creating.Go(func() error {
			epochs[i] = s.create(ctx, fmt.Sprint("m", i), "first")
			s.spawn(ctx, s.plan(epochs[i], nil))
			return nil
		})
	}
	_ = creating.Wait() // None returns an error.
	return epochs
}

// raceMass starts the racers, and a resolver for each root that may have a permit at the vault.
func (s *story) raceMass(ctx context.Context, o *order, carriers []*carrier, refuge *epoch) *sync.WaitGroup {
	var racers sync.WaitGroup
	doomed := o.epochs
	race := func(do func()) {
		delay := s.random.upTo(massSpread)
		racers.Go(func() {
			time.Sleep(delay)
			do()
		})
	}
	for range massRacers {
		mover, e := pick(s.random, carriers), pick(s.random, doomed)
		race(func() { s.rebind(ctx, mover, pick(s.random, []*epoch{refuge, e})) })
		race(func() { s.spawn(ctx, s.plan(nil, mover)) })
		race(func() { s.hold(ctx, mover.route(vault), s.newKey(mover.route(vault))) })
		if len(o.request.Labels) == 0 { // Labels would not select an epoch that has been acknowledged.
			race(func() { s.revoke(ctx, s.orderExactly(e)) })
		}
		race(func() { _, _ = s.readCertificate(ctx, pick(s.random, doomed)) })
	}
	racers.Go(func() { s.resolveAll(ctx, doomed) })
	return &racers
}

// resolveAll returns once every epoch has been seen to end.
func (s *story) resolveAll(ctx context.Context, epochs []*epoch) {
	for left := slices.Clone(epochs); len(left) > 0 && sleep(ctx, massSpread); {
		s.locked(func() { left = slices.DeleteFunc(left, func(e *epoch) bool { return e.ended() != never }) })
		_ = each(left, func(e *epoch) error { // None returns an error.
			s.resolve(ctx, e)
			return nil
		})
	}
}

// hangUp sends a revoke, and closes its connection while the roots are being cut.
func (s *story) hangUp(ctx context.Context, o *order) {
	brief, cancel := context.WithTimeout(ctx, s.random.upTo(massSpread/4))
	defer cancel()
	sent := now()
	err := s.askAuthority(brief, "Revoke", o.request, &apiv1.RevokeResponse{})
	s.noteRevoke(o, sent, nil, reason.OutcomeUnknown)
	if errors.Is(err, context.DeadlineExceeded) {
		s.count(hangUpsCount, 1)
	}
	sleep(ctx, s.random.upTo(massSpread))
}
