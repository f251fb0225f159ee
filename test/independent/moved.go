package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

// rowsToMove is more than the rows that docs/archive.md says a live root must have at a partition before any move.
const rowsToMove = 5000

// playMovedRows is a story whose root has so many rows that the old ones move to the archive while it lives. They are
// then replayed, and counted by a stop and by the root's revoke.
func (s *story) playMovedRows(ctx context.Context, rate int, handOver func()) {
	a, b := s.create(ctx, "a", "first"), s.create(ctx, "b", "second")
	traffic, stopTraffic := context.WithCancel(ctx)
	s.open.Go(func() { s.pump(ctx, traffic.Done(), rate) })
	if named, sibling := s.spawn(ctx, s.plan(a, nil)), s.spawn(ctx, s.plan(a, nil)); named != nil && sibling != nil {
		routes := []*route{named.route(tickets), sibling.route(tickets)}
		// The traffic's keys lie among these. Some of those never commit, and so get REVOKED after the stop.
		confirmed := map[*route][]uint32{}
		s.sendMany(ctx, rowsToMove, routes, func(l *route) uint32 {
			key := s.newKey(l)
			confirmed[l] = append(confirmed[l], key)
			return key
		})
		s.rebindAll(ctx, []*carrier{named}, b)
		oldKey := func(l *route) uint32 { return pick(s.random, confirmed[l]) }
		replay := func() { s.sendMany(ctx, 100, routes, oldKey) }
		for range 6 {
			sleep(ctx, archiveAfter+s.random.upTo(time.Second))
			replay()
		}
		if s.archive.hasPacked(tickets, a.root) {
			s.count(movedCount, 1)
		}
		s.stopCarrier(ctx, named, []*carrier{named}, a, b)
		replay()
		s.expectRunning(ctx, []*carrier{sibling}, b)
	}
	handOver()
	s.end(ctx, s.resolve, s.orderExactly(a), b)
	s.end(ctx, s.resolve, s.orderExactly(b), a)
	stopTraffic()
	s.open.Wait()
}

// hasPacked reports whether one of the service's packs names the root. No answer shows a client that rows have moved.
func (a *archive) hasPacked(service, root string) bool {
	packs, _ := filepath.Glob(filepath.Join(a.objects, "*", service+".*", "packs", "*", "*")) // The pattern is valid.
	return slices.ContainsFunc(packs, func(path string) bool {
		content, _ := os.ReadFile(path) // A fault may have taken it away.
		return bytes.Contains(content, []byte(root))
	})
}

// sendMany sends keys along the routes in turn, and each until it has a final answer.
func (s *story) sendMany(ctx context.Context, keys int, routes []*route, keyOf func(*route) uint32) {
	var calls errgroup.Group
	calls.SetLimit(routeWindow)
	for i := range keys {
		l := routes[i%len(routes)]
		t := shot{route: l, key: keyOf(l), options: client.Options{Once: true, Timeout: callTimeout}}
		calls.Go(func() error {
			s.insist(ctx, "an effect of "+l.String(), func() error {
				s.locked(func() { l.underWay++ })
				answered := make(chan error, 1)
				s.fire(ctx, t, &apiv1.CommitRequest{}, func(err error) { answered <- err })
				return <-answered
			})
			return nil
		})
	}
	_ = calls.Wait() // A call that fails is a finding.
}
