package guard_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// watchedSink passes on the permit of each settlement, and lists without the sink's filters.
type watchedSink struct {
	*fakeSink
	settled chan *apiv1.SettleRequest
}

func (s watchedSink) Settle(ctx context.Context, r *apiv1.SettleRequest) (*apiv1.SettleResponse, error) {
	select {
	case s.settled <- r:
	case <-ctx.Done():
	}
	return s.fakeSink.Settle(ctx, r)
}

// leaveOpen has a guard admit the key, and tell the sink nothing more.
func leaveOpen(t *testing.T, g *guard.Guard, key string) {
	t.Helper()
	defer func() { _ = recover() }()
	e := effect
	e.Key = key
	_, err := g.Do(t.Context(), e, guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
		panic("killed")
	}))
	t.Fatalf("the upstream was not called: %v", err)
}

func TestOnlyEarlierHoldersOfTheSameLockAreReportedAsStopped(t *testing.T) {
	sink, quiet, mine := &fakeSink{}, slog.New(slog.DiscardHandler), guard.HeldLock("node")
	for i, lock := range []*guard.Lock{nil, guard.HeldLock("other node"), mine, guard.HeldLock("node")} {
		g := guard.NewUnderLock(sink, quiet, lock)
		// Closing it first ends its own search for earlier holders.
		closeGuard(t, g)
		leaveOpen(t, g, string(rune('a'+i)))
	}
	watched := watchedSink{sink, make(chan *apiv1.SettleRequest)}
	defer closeGuard(t, guard.NewUnderLock(watched, quiet, mine))
	// This sink never shows a holder as stopped, so each search reports the same again.
	for range 3 {
		if r := <-watched.settled; r.Permit != "3" || r.Outcome != "open" {
			t.Fatalf("it settled attempt %s as %s; only attempt 3 had an earlier holder of its lock",
				r.Permit, r.Outcome)
		}
	}
}

func TestAResolverIsGivenOnlyVoidableAttemptsAndMayWait(t *testing.T) {
	sink := &fakeSink{}
	g := newGuard(sink)
	leaveOpen(t, g, "not voidable")
	sink.open("voidable", nil)
	ctx, stop := context.WithCancel(t.Context())
	watched, asked := watchedSink{sink, make(chan *apiv1.SettleRequest)}, 0
	resolving := newGuard(watched)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		resolving.RunResolver(ctx,
			resolverFunc(func(_ context.Context, attempt guard.Attempt) (guard.Resolution, error) {
				if attempt.Key != "voidable" {
					t.Errorf("the resolver was given %q", attempt.Key)
					return guard.Resolution{}, errors.New("not mine")
				}
				asked++
				if asked == 1 {
					return guard.Resolution{Outcome: ident.Open}, nil
				}
				return guard.Resolution{Outcome: ident.Refused}, nil
			}))
	}()
	settled := <-watched.settled
	stop()
	<-ended
	if settled.Permit != "1" || settled.Outcome != "refused" || sink.outcomes()[0] != "open" {
		t.Errorf("it settled %v, and the outcomes are %v", settled, sink.outcomes())
	}
}

// followerSink leads no partition, so it lists nothing as due. Its holders have all been reported as stopped.
type followerSink struct{ *fakeSink }

func (s followerSink) ListPermits(
	ctx context.Context, r *apiv1.ListPermitsRequest,
) (*apiv1.ListPermitsResponse, error) {
	if r.DueOnly {
		return &apiv1.ListPermitsResponse{}, nil
	}
	page, err := s.fakeSink.ListPermits(ctx, r)
	for _, p := range page.Permits {
		p.HolderState = ident.HolderStopped
	}
	return page, err
}

// The leader may know the upstream by another address.
func TestAFollowerVoidsItsOwnAttemptsAtItsOwnPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink, quiet := &fakeSink{}, slog.New(slog.DiscardHandler)
		const unvoidable = 2
		follower := guard.NewEmbedded(followerSink{sink}, quiet, guard.HeldLock("node"), "here")
		for i, g := range []*guard.Guard{
			follower,
			guard.NewEmbedded(sink, quiet, guard.HeldLock("node"), "here"),
			guard.NewEmbedded(sink, quiet, guard.HeldLock("node"), "here"),
			guard.NewEmbedded(sink, quiet, guard.HeldLock("node"), "there"),
			guard.NewEmbedded(sink, quiet, guard.HeldLock("other node"), "here"),
			guard.NewInNode(sink, quiet, guard.HeldLock("node"), "here"),
			// A node of release 0.4.0 had this guard.
			guard.NewUnderLock(sink, quiet, guard.HeldLock("node")),
		} {
			defer closeGuard(t, g)
			leaveOpen(t, g, strconv.Itoa(i))
			sink.change(func() { sink.attempts[i].voidable = i != unvoidable })
		}
		time.Sleep(time.Minute) // The next sweep has seen them all by then.
		runResolver(t, follower, unselective{voidsAll})
		want := []string{"failed", "failed", "open", "open", "open", "open", "open"}
		if ledger := sink.outcomes(); !slices.Equal(ledger, want) {
			t.Errorf("the ledger has %v, want %v", ledger, want)
		}
	})
}

func TestAHolderNamesItsContainer(t *testing.T) {
	container := strings.Repeat("c", 64)
	t.Setenv(ident.ContainerVariable, container)
	for _, lock := range []*guard.Lock{nil, guard.HeldLock("node")} {
		sink := &fakeSink{}
		g := guard.NewInNode(sink, slog.New(slog.DiscardHandler), lock, "here")
		closeGuard(t, g)
		leaveOpen(t, g, "k")
		if holder := sink.attempts[0].holder; ident.ContainerOf(holder) != container || len(holder) > limits.Holder {
			t.Errorf("the holder is %q", holder)
		}
	}
}
