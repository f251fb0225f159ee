package main

import (
	"context"
	"slices"
	"sync"
	"time"
)

// roomForCarriers is each root's limit. Only playSeals comes near it.
const roomForCarriers = 64

// playSeals is a story whose root runs more jobs than it has room for. Traffic goes on at every job that has finished,
// so that it races the seals.
func (s *story) playSeals(ctx context.Context, rate int, handOver func()) {
	const waves, jobsInAWave = 6, 16
	a, b := s.create(ctx, "a", "first"), s.create(ctx, "b", "second")
	traffic, stopTraffic := context.WithCancel(ctx)
	s.open.Go(func() { s.pump(ctx, traffic.Done(), rate) })
	s.open.Go(func() { s.every(traffic, 300*time.Millisecond, func() { s.resolve(ctx, a) }) })
	stayers := s.spawnStayers(ctx, a, b)
	for wave := range waves {
		var jobs sync.WaitGroup
		for i := range jobsInAWave {
			job := s.plan(a, nil)
			// Few jobs have external services, since one whose outcome is unknown keeps its place for good.
			if job.sloppy = wave+i == 0; i%8 != 0 {
				job.services = slices.DeleteFunc(slices.Clone(job.services), isExternal)
			}
			jobs.Go(func() { s.runJob(ctx, job, i%4 == 1) })
		}
		jobs.Wait()
		if wave%2 == 0 {
			continue
		}
		// A stop's certificate names the newest seal, so it shows the seals while their root lives.
		if named := s.spawn(ctx, s.plan(a, nil)); named != nil {
			all := s.allCarriers()
			s.stopCarrier(ctx, named, all[len(all)/2:len(all)-1], a, b)
			s.readSeals(ctx)
			s.deliverAgain(ctx)
		}
	}
	s.dwell()
	s.expectRunning(ctx, stayers, b)
	handOver()
	s.end(ctx, s.resolve, s.orderExactly(a), b)
	s.end(ctx, s.resolve, s.orderExactly(b), a)
	s.readSeals(ctx)
	s.deliverAgain(ctx)
	stopTraffic()
	s.open.Wait()
}

// spawnStayers makes carriers that no seal may take, and returns those that only their birth root holds.
func (s *story) spawnStayers(ctx context.Context, birth, other *epoch) []*carrier {
	parent, shared := s.spawn(ctx, s.plan(birth, nil)), s.spawn(ctx, s.plan(birth, nil))
	if parent == nil || shared == nil {
		return nil
	}
	child := s.spawn(ctx, s.plan(nil, parent))
	s.rebindAll(ctx, []*carrier{shared}, other)
	s.finishCarrier(ctx, parent)
	s.finishCarrier(ctx, shared)
	if child == nil {
		return nil
	}
	return []*carrier{parent, child}
}

// runJob has a job act and finish, and then its child.
func (s *story) runJob(ctx context.Context, planned *spawn, withChild bool) {
	family := []*carrier{s.spawn(ctx, planned)}
	if family[0] != nil && withChild {
		family = append(family, s.spawn(ctx, s.plan(nil, family[0])))
	}
	for _, c := range family {
		if c == nil {
			return
		}
		if l := c.route(vault); l != nil {
			s.open.Go(func() { s.hold(ctx, l, s.newKey(l)) })
		}
		s.commit(ctx, c.routes[0], s.newKey(c.routes[0]), s.random.below(3))
		s.finishCarrier(ctx, c)
	}
}

// deliverAgain has some old jobs ask for their carriers and first answers, and then try to act and to spawn.
func (s *story) deliverAgain(ctx context.Context) {
	var jobs sync.WaitGroup
	for _, c := range s.allCarriers() {
		if len(s.sealsOf(c)) == 0 || !s.random.oneIn(8) {
			continue
		}
		jobs.Go(func() {
			l, turn := c.routes[0], s.random.below(3)
			s.spawn(ctx, c.origin)
			s.commit(ctx, l, s.newKey(l), turn)
			s.commit(ctx, l, 0, turn)
			s.spawn(ctx, s.plan(nil, c))
			s.count(redeliveredCount, 1)
		})
	}
	jobs.Wait()
}

// readSeals follows the chain from each final certificate that has been read.
func (s *story) readSeals(ctx context.Context) {
	for _, from := range s.certified() {
		for e := s.noteSealBefore(from); e != nil; e = s.noteSealBefore(e) {
			s.finalCertificate(ctx, e)
		}
	}
}

// noteSealBefore returns nil unless the certificate names a seal that is new to the story.
func (s *story) noteSealBefore(e *epoch) *epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	final := e.final()
	if final == nil || final.Seals.Last == "" || s.seal(final.Seals.Last) != nil {
		return nil
	}
	seal := &epoch{root: final.Seals.Last, number: 1, issuer: e.issuer, reason: finished, stop: stop{under: e.whole()}}
	s.seals = append(s.seals, seal)
	return seal
}
