package guard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	// pollInterval is how long the sink holds a poll that no fence ends, and busyPollInterval the least between two.
	pollInterval     = 200 * time.Millisecond
	busyPollInterval = 20 * time.Millisecond
	resolveTimeout   = 5 * time.Second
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
// A resolver that is not Selective settles only the attempts that it finds.
//
// It polls five times a second and at each fence, and gives each permit 5 s. Roots take turns, fenced ones first,
// with up to 256 permits of one root at once.
// It repeats at most ten questions a second for one root, and more only as its permits settle.
func (g *Guard) RunResolver(ctx context.Context, resolver Resolver) {
	if !isSelective(resolver) && g.nodeMark == "" {
		g.log.Warn(unselectiveWarning)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	listings, done := make(chan []*apiv1.Permit), make(chan resolved, maxResolving)
	workers.Go(func() { g.poll(ctx, resolver, listings) })
	plan, inherited := schedule{running: map[string]bool{}}, map[string]*apiv1.Permit{}
	for {
		select {
		case <-ctx.Done():
			return
		case permits := <-listings:
			plan.replace(g.withInherited(permits, resolver, inherited), time.Now())
		case r := <-done:
			if r.err == nil {
				delete(inherited, r.permit.AttemptId)
			}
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

// withInherited adds this node's own permits. A node's poll has only the partitions that it leads, and their leader
// may know the upstream by another address. It keeps them in inherited, by attempt id, from one sweep to the next.
func (g *Guard) withInherited(
	due []*apiv1.Permit, resolver Resolver, inherited map[string]*apiv1.Permit,
) []*apiv1.Permit {
	if swept := g.inherited.Swap(nil); swept != nil {
		clear(inherited)
		for _, p := range *swept {
			if attempt, err := attemptOf(p); err == nil && g.needsPlace(resolver, attempt) {
				inherited[p.AttemptId] = p
			}
		}
	}
	for _, p := range due {
		delete(inherited, p.AttemptId)
	}
	return slices.AppendSeq(due, maps.Values(inherited))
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
		permits = slices.DeleteFunc(permits, func(p *apiv1.Permit) bool {
			attempt, _ := attemptOf(p) // resolve reports a malformed one.
			return !p.Voidable || !g.isFor(resolver, attempt)
		})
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
	attempt, err := attemptOf(permit)
	if err != nil {
		return err
	}
	return g.ResolveNow(ctx, resolver, attempt)
}

// ResolveNow does for one attempt what RunResolver would do once it is due, and returns nil if that settled it.
// The attempt is from VoidableAttempts, or from LeftOpen of one that is voidable.
func (g *Guard) ResolveNow(ctx context.Context, resolver Resolver, attempt Attempt) error {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	found, err := resolver.Resolve(ctx, attempt)
	if err != nil {
		return err
	}
	switch found.Outcome {
	case ident.Committed, ident.Refused:
	case ident.Failed, ident.NotProcessed, ident.Unknown:
		if !g.canVoid(resolver, attempt) {
			return errMayBeAnothers
		}
	case ident.Open:
		return errStillAtWork
	default:
		return fmt.Errorf("the resolver returned the outcome %q; return committed, refused, failed, unknown or open",
			found.Outcome)
	}
	request := g.settlement(attempt.permit, found.Outcome, found.Result)
	settle := func(ctx context.Context) error {
		_, err := g.sink.Settle(ctx, request)
		return err
	}
	return repeat(ctx, settle(ctx), transient, settle)
}
