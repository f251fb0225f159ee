package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/client"
)

// story is the life of five epochs that pass carriers between them, under traffic.
type story struct {
	*site
	name   string
	began  instant
	client *client.Client
	// sloppy holders lose outcomes, and an impatient operator abandons permits.
	sloppy, impatient bool

	// mu guards the history and the routes' state.
	mu sync.Mutex
	history
	random *dice
	// open counts calls and holders that are under way.
	open sync.WaitGroup
}

// dice is a seeded source that goroutines can share.
type dice struct {
	mu     sync.Mutex
	source *rand.Rand
}

func newDice(seed, stream uint64) *dice { return &dice{source: rand.New(rand.NewPCG(seed, stream))} }

func (d *dice) below(n int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.source.IntN(n)
}

func (d *dice) oneIn(n int) bool { return d.below(n) == 0 }

func (d *dice) upTo(limit time.Duration) time.Duration { return time.Duration(d.below(int(limit))) }

func pick[T any](d *dice, from []T) T { return from[d.below(len(from))] }

func (s *site) newStory(number int) *story {
	random := newDice(s.seed, uint64(number))
	return &story{
		site: s, began: now(), name: fmt.Sprintf("s%d", number), client: pick(random, s.clients), random: random,
		sloppy: random.oneIn(5), impatient: random.oneIn(8),
		history: history{spawns: map[string]*spawn{}, holders: map[string]*holder{}, archived: s.archive != nil},
	}
}

func (s *story) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// play calls handOver once its traffic is about to be refused, so that another story can take up the load.
func (s *story) play(ctx context.Context, rate int, handOver func()) {
	a, b, c, d := s.create(ctx, "a", "first"), s.create(ctx, "b", "first"), s.create(ctx, "c", "second"), s.create(ctx,
		"d", "second")
	traffic, stopTraffic := context.WithCancel(ctx)
	s.open.Go(func() { s.pump(ctx, traffic.Done(), rate) })
	for _, e := range []*epoch{a, a, b, c, d} {
		if child := s.spawn(ctx, s.plan(e, nil)); child != nil {
			s.spawn(ctx, s.plan(nil, child))
		}
	}
	s.preview(ctx, a)
	s.sendBadInput(ctx, a)
	s.dwell()

	movers := s.bornUnder(a)
	movers = movers[:len(movers)/2]
	s.rebindAll(ctx, movers, c)
	first := s.order(a, b)
	s.end(ctx, s.resolve, first, c, d)
	s.expectRunning(ctx, movers, a)
	for _, mover := range movers {
		s.spawn(ctx, mover.origin)
	}

	again := s.reauthorize(ctx, a)
	s.spawn(ctx, s.plan(again, nil))
	s.repeatLate(ctx, first, again)
	for _, parent := range movers {
		s.spawn(ctx, s.plan(nil, parent))
	}
	s.dwell()

	third := pick(s.random, []*epoch{d, again})
	s.rebindAll(ctx, movers, third)
	s.end(ctx, s.resolve, s.order(c), d, again, c)
	s.rebindAll(ctx, movers, c)
	s.expectRunning(ctx, movers, c)
	s.dwell()

	handOver()
	var last sync.WaitGroup
	last.Go(func() { s.end(ctx, s.resolve, s.order(d), again) })
	last.Go(func() { s.end(ctx, s.resolve, s.order(again), d) })
	last.Wait()
	s.rebindAll(ctx, movers, c)
	s.rebindAll(ctx, movers, third)
	s.rebindLate(ctx)
	s.reauthorizeLate(ctx, a)
	s.tryRevived(ctx, movers)
	s.probe(ctx)
	stopTraffic()
	s.open.Wait()
}

// dwell lets traffic run. A few stories last as long as the cluster, so that their keys grow old.
func (s *story) dwell() {
	limit := 4 * time.Second
	if s.random.oneIn(30) {
		limit = time.Minute
	}
	select {
	case <-time.After(s.random.upTo(limit)):
	case <-s.closing:
	}
}

func (s *story) allCarriers() []*carrier {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.carriers)
}

func (s *story) bornUnder(e *epoch) []*carrier {
	return slices.DeleteFunc(s.allCarriers(), func(c *carrier) bool { return c.birth != e })
}

// end revokes, while rebinds to the targets and spawns race the cut, and a resolver and a reader follow it.
func (s *story) end(ctx context.Context, resolve func(context.Context, *epoch), o *order, targets ...*epoch) {
	const spread = 12 * time.Millisecond
	var racers sync.WaitGroup
	race := func(do func()) {
		delay := s.random.upTo(spread)
		racers.Go(func() {
			time.Sleep(delay)
			do()
		})
	}
	carriers := s.allCarriers()
	for range min(4, len(carriers)) {
		mover, to, parent := pick(s.random, carriers), pick(s.random, targets), pick(s.random, carriers)
		race(func() { s.rebind(ctx, mover, to) })
		if l := mover.route(vault); l != nil {
			race(func() { s.hold(ctx, l, s.newKey(l)) })
		}
		child := s.plan(nil, pick(s.random, []*carrier{mover, parent}))
		race(func() { _, _ = s.spawnOnce(ctx, child) })
		if !s.random.oneIn(3) {
			race(func() { s.spawn(ctx, child) })
		}
	}
	race(func() { s.spawn(ctx, s.plan(o.epochs[0], nil)) })

	following, stopFollowing := context.WithCancel(ctx)
	for _, e := range o.epochs {
		racers.Go(func() {
			s.every(following, 150*time.Millisecond, func() { _, _ = s.readCertificate(following, e) })
		})
		racers.Go(func() { s.every(following, 150*time.Millisecond, func() { s.readReport(following, e) }) })
		racers.Go(func() { s.every(following, 300*time.Millisecond, func() { resolve(ctx, e) }) })
	}
	if s.random.oneIn(2) {
		racers.Go(func() { s.streamCertificates(ctx, o.epochs) })
	}
	time.Sleep(spread / 3)
	s.revoke(ctx, o)
	stopFollowing()
	// A shard's next leader must not take back what this one has just said.
	s.open.Go(func() {
		watching, stop := context.WithTimeout(ctx, 2*time.Second)
		defer stop()
		s.every(watching, 500*time.Millisecond, func() { s.look(ctx, pick(s.random, o.epochs)) })
	})
	for _, e := range o.epochs {
		s.readReport(ctx, e)
		s.finalCertificate(ctx, e)
	}
	racers.Wait()
}

func (s *story) every(ctx context.Context, limit time.Duration, do func()) {
	for wait := limit / 10; sleep(ctx, s.random.upTo(wait)); wait = limit {
		do()
	}
}

// persist tries until it is done. Giving up is a violation, since ctx ends only long after the last fault.
func (s *site) persist(ctx context.Context, what string, try func() (done bool, err error)) {
	for wait := 5 * time.Millisecond; ; wait = min(2*wait, 250*time.Millisecond) {
		done, err := try()
		if done {
			return
		}
		if !sleep(ctx, wait) {
			s.flag(progressAfterHealing, "%s never finished: %v", what, err)
			return
		}
	}
}

// insist repeats a call that must succeed.
func (s *site) insist(ctx context.Context, what string, try func() error) {
	s.persist(ctx, what, func() (bool, error) {
		err := try()
		if err != nil && answerTo(err).isFinal() {
			s.flag(reasonsFit, "%s: %v", what, err)
		}
		return answerTo(err).isFinal(), err
	})
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
