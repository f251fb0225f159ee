package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

const adapterStoriesAtOnce = 16

// adapterStory is the life of two roots of one issuer and one of another, whose agents use every adapter.
type adapterStory struct {
	*story
	*adapters
	adapterHistory
}

// checkAdapters keeps the load and the faults going for the duration, and until every key has been rotated.
func (s *site) checkAdapters(ctx context.Context, given *settings, cards *deck) error {
	duration, atOnce := given.duration, min(adapterStoriesAtOnce, given.stories)
	if s.kind != withProxies {
		s.rotation = &rotation{done: make(chan struct{}), times: noRotation}
	}
	a := &adapters{}
	defer a.stop()
	if err := a.start(ctx, s); err != nil {
		return err
	}
	log, err := s.openFaultLog()
	if err != nil {
		return err
	}
	var background sync.WaitGroup
	var errs [5]error
	background.Go(func() { errs[0] = s.injectFaults(ctx, cards, log) })
	background.Go(func() { errs[1] = a.injectFaults(ctx, s, log) })
	background.Go(func() { errs[3] = s.injectStoreFaults(ctx, log) })
	background.Go(func() { errs[4] = s.injectEdgeFaults(ctx, log) })
	background.Go(func() { a.moveDepot(ctx, s) })
	background.Go(func() {
		// The first tokens are made before the rotation begins.
		sleep(ctx, duration/10)
		errs[2] = s.rotate(ctx)
	})
	background.Go(func() {
		sleep(ctx, duration/2)
		a.declare(ctx, s)
		sleep(ctx, duration/2)
		s.rotation.await()
		sleep(ctx, duration/10)
		close(s.closing)
	})
	stories := playUntilClosing(s, atOnce, func(number int) *adapterStory {
		st := &adapterStory{story: s.newStory(number), adapters: a}
		st.settlements, st.amendments = map[string]*settlement{}, map[string]amendment{}
		return st
	}, func(st *adapterStory, handOver func()) { st.play(ctx, handOver) })
	background.Wait()
	if err := errors.Join(errors.Join(errs[:]...), ctx.Err()); err != nil {
		return err
	}
	return a.audit(ctx, s, stories)
}

func (s *adapterStory) play(ctx context.Context, handOver func()) {
	handOver = sync.OnceFunc(handOver)
	defer handOver()
	owner, stranger := s.createKey(ctx, s.name+"-owner", "issuer"), s.createKey(ctx, s.name+"-stranger", "issuer")
	a, b, foreign := s.createAs(ctx, owner, "a"), s.createAs(ctx, owner, "b"), s.createAs(ctx, stranger, "foreign")
	traffic, stopTraffic := context.WithCancel(ctx)
	defer stopTraffic()
	first := s.random.below(len(temperaments))
	for i, e := range []*epoch{a, a, a, a, b, foreign} {
		child := s.plan(e, nil)
		if s.random.oneIn(3) {
			child.allow = agentsScope
		}
		c := s.spawn(ctx, child)
		if c != nil && child.allow != nil && s.random.oneIn(2) {
			c = s.inherit(ctx, c)
		}
		if c != nil {
			outcomes := temperaments[(first+i)%len(temperaments)]
			s.open.Go(func() { s.runAgent(ctx, traffic, c, outcomes) })
		}
	}
	s.tryRoot(ctx, stranger, a, foreign, issuersStayApart, reason.Forbidden)
	if s.random.oneIn(3) {
		s.tryStopping(ctx, s.createKey(ctx, s.name+"-revoker", "revoker:"+stranger.name), b, foreign)
	}
	if s.random.oneIn(2) {
		successor := s.createKey(ctx, s.name+"-successor", "issuer:"+owner.name)
		s.revokeKey(ctx, owner)
		s.tryRoot(ctx, owner, a, b, rotatedKeysEnd, reason.Unauthenticated)
		s.tryRoot(ctx, successor, foreign, a, issuersStayApart, reason.Forbidden)
		owner = successor
	}
	s.dwell()
	if s.name == "s0" {
		// Its tokens and permits are older than the rotation.
		s.rotation.await()
		s.dwell()
	}
	movers := s.bornUnder(a)
	if len(movers) > 0 {
		s.rebindAs(ctx, owner, movers[0], b)
	}
	byIssuer := &apiv1.RevokeRequest{
		Issuer: stranger.name, Labels: map[string]string{"story": s.name}, RequestId: requestID(foreign),
		Reason: revokeReason, WaitMs: new(uint32(500)),
	}
	var ending sync.WaitGroup
	ending.Go(func() { s.end(ctx, s.settleDue, &order{byIssuer, []*epoch{foreign}}, b) })
	s.end(ctx, s.settleDue, s.order(a), b)
	ending.Wait()
	s.tryRoot(ctx, stranger, a, foreign, issuersStayApart, reason.Forbidden)
	if len(movers) > 0 {
		s.spawn(ctx, movers[0].origin)
	}
	handOver()
	s.end(ctx, s.settleDue, s.order(b), a)
	stopTraffic()
	s.open.Wait()
	for _, e := range s.epochs {
		s.amendLate(ctx, e)
	}
	s.replay(ctx)
}

// replay sends some old keys again.
func (s *adapterStory) replay(ctx context.Context) {
	keyed := slices.DeleteFunc(slices.Clone(s.requests), func(r *request) bool {
		return r.keyless || r.service == jobs
	})
	var replays sync.WaitGroup
	for range min(30, len(keyed)) {
		r := pick(s.random, keyed)
		replays.Go(func() { s.send(ctx, r) })
	}
	replays.Wait()
}

func (a *adapters) audit(ctx context.Context, s *site, stories []*adapterStory) error {
	if err := s.cutPower(ctx); err != nil {
		return err
	}
	s.awaitArchive(ctx, 0)
	err := each(stories, func(st *adapterStory) error {
		st.rebindLate(ctx)
		st.replay(ctx)
		return nil
	})
	// Whatever a false acknowledgement has left running should land before the record is read.
	sleep(ctx, 2*longestWork)
	a.stop()
	if err := errors.Join(err, a.queue.read(ctx, a.upstream), s.tryOldIdentity()); err != nil {
		return err
	}
	err = each(stories, func(st *adapterStory) error {
		st.awaitAmendments(ctx)
		return st.readEvidence(ctx, max(1, len(stories)/3))
	})
	if err != nil {
		return err
	}
	a.upstream.mu.Lock()
	defer a.upstream.mu.Unlock()
	cluster := clusterRecord{rotation: s.rotation.record(), declaredAt: a.declaredAt.Load(),
		restarts: a.upstream.restarts, crowded: whenCrowded(stories), kills: a.kills, clockSetBack: s.clockSetBack}
	requests := 0
	for _, st := range stories {
		judgeAdapters(newJudgement(&st.history, s.outages, s.findings), &st.adapterHistory, cluster)
		requests += len(st.requests)
	}
	s.count("requests through adapters", requests)
	return nil
}

// whenCrowded returns when more roots had called the stdio server than a gateway keeps processes for.
func whenCrowded(stories []*adapterStory) instant {
	const maxProcesses = 64
	var firsts firstTimes
	for _, st := range stories {
		for _, r := range st.requests {
			if r.service == files && len(r.calls) > 0 {
				firsts.note(r.carrier.birth, r.calls[0].sent)
			}
		}
	}
	if len(firsts) <= maxProcesses {
		return never
	}
	return slices.Sorted(maps.Values(firsts))[maxProcesses]
}

// awaitAmendments reads certificates until they have every amendment, since a slow partition's may be left out.
func (s *adapterStory) awaitAmendments(ctx context.Context) {
	s.persist(ctx, "certifying the amendments of "+s.name, func() (bool, error) {
		certified := 0
		for _, e := range s.epochs {
			s.finalCertificate(ctx, e)
			if e.newest() != nil {
				certified += len(e.newest().Amendments)
			}
		}
		return certified >= len(s.amendments), fmt.Errorf("it has %d of %d", certified, len(s.amendments))
	})
}
