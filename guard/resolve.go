package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	// pollInterval is how long the sink holds a poll that no fence ends, and busyPollInterval the least between two.
	pollInterval     = 200 * time.Millisecond
	busyPollInterval = 20 * time.Millisecond
	resolveTimeout   = 5 * time.Second
	maxResolving     = 256
	// A revoke waits for all of its root's permits, so while one is undecided the others need no haste. A root's
	// permits are tried again one at a time, repeatInterval apart, and each that settles lets repeatBurst more go.
	repeatInterval = 100 * time.Millisecond
	repeatBurst    = 4
	// maxListed bounds one poll. The rest are listed once these have settled.
	maxListed = 1 << 16
)

const unvoidableWarning = "a permit stays open, and the resolver will not take it, since it is not voidable; " +
	"set Effect.Voidable if the resolver can stop such an attempt"

var errStillAtWork = errors.New("the upstream has not finished with the attempt")

// Resting is a Resolver that at times can decide nothing. RunResolver does not poll the sink then.
type Resting interface {
	IsResting() bool
}

// RunResolver settles the service's due permits until ctx ends: those whose holder has fallen silent, and
// those that a revoke waits for, if they were admitted as voidable. Every process of a service may run it.
//
// It polls five times a second and at each fence, resolves up to 256 permits at once, and gives
// each 5 s. It repeats at most ten questions a second for one root, and more only as its permits settle.
func (g *Guard) RunResolver(ctx context.Context, resolver Resolver) {
	var workers sync.WaitGroup
	defer workers.Wait()
	listings, done := make(chan []*apiv1.Permit), make(chan resolved, maxResolving)
	workers.Go(func() { g.poll(ctx, resolver, listings) })
	plan := schedule{running: map[string]bool{}, setbacks: map[string]setback{}}
	for {
		select {
		case <-ctx.Done():
			return
		case permits := <-listings:
			plan.replace(permits, time.Now())
		case r := <-done:
			failures := plan.finish(r, time.Now())
			if failures == 1 && ctx.Err() == nil && !errors.Is(r.err, errStillAtWork) {
				g.log.Warn("could not resolve a permit; trying again", "attempt", r.permit.AttemptId, "err", r.err)
			}
		}
		for permit := plan.next(); permit != nil; permit = plan.next() {
			workers.Go(func() { done <- resolved{permit, g.resolve(ctx, resolver, permit)} })
		}
	}
}

func (g *Guard) poll(ctx context.Context, resolver Resolver, listings chan<- []*apiv1.Permit) {
	resting, canRest := resolver.(Resting)
	for failing := false; ; {
		for canRest && resting.IsResting() {
			if !pause.For(ctx, pollInterval) {
				return
			}
		}
		g.hasResolver.Store(true)
		began := time.Now()
		permits, _, err := g.list(ctx, &apiv1.ListPermitsRequest{
			DueOnly: true, VoidableOnly: true, WaitMs: uint32(pollInterval.Milliseconds()),
		})
		if err != nil && !failing && ctx.Err() == nil {
			g.log.Warn("could not list due permits; trying again", "err", err)
		}
		failing = err != nil
		permits = slices.DeleteFunc(permits, func(p *apiv1.Permit) bool { return !p.Voidable })
		delay := busyPollInterval
		if failing {
			delay = pollInterval
		}
		select {
		case listings <- permits:
		case <-ctx.Done():
			return
		}
		if !pause.For(ctx, delay-time.Since(began)) {
			return
		}
	}
}

// list returns the pages that it got, with an error too, and whether those are all that there are.
func (g *Guard) list(
	ctx context.Context, request *apiv1.ListPermitsRequest,
) (permits []*apiv1.Permit, complete bool, err error) {
	for complete = true; ; {
		page, err := g.sink.ListPermits(ctx, request)
		permits, request.PageToken = append(permits, page.GetPermits()...), page.GetNextPageToken()
		complete = complete && err == nil && len(page.GetUnreachable()) == 0
		if err != nil || request.PageToken == "" || len(permits) >= maxListed {
			return permits, complete && request.PageToken == "", err
		}
	}
}

func (g *Guard) resolve(ctx context.Context, resolver Resolver, permit *apiv1.Permit) error {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	attempt, err := attemptOf(permit)
	if err != nil {
		return err
	}
	found, err := resolver.Resolve(ctx, attempt)
	if err != nil {
		return err
	}
	switch found.Outcome {
	case ident.Committed, ident.Refused, ident.Failed, ident.Unknown:
	case ident.Open:
		return errStillAtWork
	default:
		return fmt.Errorf("the resolver returned the outcome %q; return committed, refused, failed, unknown or open",
			found.Outcome)
	}
	request := g.settlement(permit.Permit, found.Outcome, found.Result)
	settle := func(ctx context.Context) error {
		_, err := g.sink.Settle(ctx, request)
		return err
	}
	return repeat(ctx, settle(ctx), settle)
}

type resolved struct {
	permit *apiv1.Permit
	err    error
}

type setback struct {
	failures int
	until    time.Time
	seen     circumstances
}

// circumstances is what may make a resolver's next try go better, so a change of it ends a pause.
type circumstances struct {
	fenced, holderStopped bool
}

func circumstancesOf(p *apiv1.Permit) circumstances {
	return circumstances{p.Fenced, p.HolderState == ident.HolderStopped}
}

// schedule decides which due permit is resolved next. Its maps are keyed by attempt id.
type schedule struct {
	queue    []*apiv1.Permit
	running  map[string]bool
	setbacks map[string]setback
	// repeats is by root id.
	repeats map[string]*repeats
}

// repeats has a root's permits that wait to be tried again, and when one last was.
type repeats struct {
	waiting []*apiv1.Permit
	last    time.Time
}

// replace takes a new listing. Permits that have failed least go first,
// and among those the ones that a revoke waits for.
func (s *schedule) replace(permits []*apiv1.Permit, now time.Time) {
	old := *s
	s.queue, s.setbacks, s.repeats = nil, map[string]setback{}, map[string]*repeats{}
	rank := func(p *apiv1.Permit) int {
		if p.Fenced {
			return 2 * old.setbacks[p.AttemptId].failures
		}
		return 2*old.setbacks[p.AttemptId].failures + 1
	}
	slices.SortStableFunc(permits, func(a, b *apiv1.Permit) int { return cmp.Compare(rank(a), rank(b)) })
	for _, p := range permits {
		b, hasFailed := old.setbacks[p.AttemptId]
		if hasFailed {
			s.setbacks[p.AttemptId] = b
		}
		if s.repeats[p.Root] == nil {
			s.repeats[p.Root] = &repeats{last: cmp.Or(old.repeats[p.Root], &repeats{}).last}
		}
		switch root := s.repeats[p.Root]; {
		case s.running[p.AttemptId]:
		case !hasFailed || b.seen != circumstancesOf(p):
			s.queue = append(s.queue, p)
		case now.Before(b.until) || now.Sub(root.last) < repeatInterval:
			root.waiting = append(root.waiting, p)
		default:
			s.queue, root.last = append(s.queue, p), now
		}
	}
}

// next returns a permit to resolve now, or nil.
func (s *schedule) next() *apiv1.Permit {
	for len(s.queue) > 0 && len(s.running) < maxResolving {
		p := s.queue[0]
		s.queue = s.queue[1:]
		if !s.running[p.AttemptId] {
			s.running[p.AttemptId] = true
			return p
		}
	}
	return nil
}

// finish returns how often the permit has failed, or 0 if it is settled.
func (s *schedule) finish(r resolved, now time.Time) int {
	id := r.permit.AttemptId
	delete(s.running, id)
	if r.err == nil {
		if root := s.repeats[r.permit.Root]; root != nil {
			n := min(repeatBurst, len(root.waiting))
			s.queue, root.waiting = append(s.queue, root.waiting[:n]...), root.waiting[n:]
		}
		return 0
	}
	failures := s.setbacks[id].failures + 1
	delay := backoff.Delay(failures)
	if r.permit.Fenced {
		delay = min(delay, 2*pollInterval)
	}
	s.setbacks[id] = setback{failures, now.Add(delay), circumstancesOf(r.permit)}
	return failures
}
