package drill

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/load"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

const deadRootsPerRevoke = 100

// createDeadRoots gives the cluster a past: roots with no carriers that were revoked. They are in no record.
func (r *run) createDeadRoots(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16 * runtime.GOMAXPROCS(0))
	for first := 0; first < r.w.DeadRoots && ctx.Err() == nil; first += deadRootsPerRevoke {
		group.Go(func() error { return r.createAndRevoke(ctx, first, min(first+deadRootsPerRevoke, r.w.DeadRoots)) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("create the dead roots: %w", err)
	}
	return nil
}

func (r *run) createAndRevoke(ctx context.Context, from, to int) error {
	ctx, cancel := context.WithTimeout(ctx, load.DrainTimeout)
	defer cancel()
	revoke := &apiv1.RevokeRequest{Reason: "the run has finished"}
	for n := from; n < to; n++ {
		name := fmt.Sprintf("%sdead-%d", r.rec.Prefix, n)
		grant, err := r.client.CreateRoot(ctx, &apiv1.CreateRootRequest{
			Root: name, Services: []string{r.services[0].Name},
		})
		if err != nil {
			return err
		}
		revoke.Roots = append(revoke.Roots, &apiv1.RootEpoch{Root: name, Epoch: grant.Epoch})
	}
	_, err := r.client.RevokeAndWait(ctx, revoke)
	return err
}

// slowestList reads, once a second in timed traffic, the first page of each list that an operator
// looks at in an incident. It returns the longest wait, in milliseconds.
func (r *run) slowestList(ctx context.Context) measure.Value {
	ctx, cancel := context.WithTimeout(ctx, r.rec.End-r.rec.Now()+load.DrainTimeout)
	defer cancel()
	roots := func(states ...string) func() error {
		return func() error {
			_, err := r.client.ListRoots(ctx, &apiv1.ListRootsRequest{States: states})
			return err
		}
	}
	recentEvents := func() error {
		request := &apiv1.ListAuditEventsRequest{SinceMs: time.Now().Add(-time.Second).UnixMilli()}
		_, err := r.client.Cluster(client.Options{}).ListAuditEvents(ctx, request)
		return err
	}
	var slowest time.Duration
	for at := r.rec.Start; at < r.rec.End && r.rec.SleepUntil(ctx, at); at = r.rec.Now() + time.Second {
		for _, list := range []func() error{roots("live"), roots("cut", "fenced"), recentEvents} {
			began := time.Now()
			if err := list(); err != nil {
				r.rec.Complaints.Add(record.Progress, "an operator's list failed", err.Error)
				return measure.Infinite
			}
			slowest = max(slowest, time.Since(began))
		}
	}
	return 1000 * seconds(slowest)
}
