package guard_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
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

func TestAFollowerVoidsTheAttemptsThatOnlyItKnows(t *testing.T) {
	for alone, first := range map[bool]string{true: "failed", false: "open"} {
		synctest.Test(t, func(t *testing.T) {
			sink, quiet := &fakeSink{}, slog.New(slog.DiscardHandler)
			const unvoidable = 1
			for i, g := range []*guard.Guard{
				// The nodes of release 0.4.0 had the first three.
				guard.NewUnderLock(sink, quiet, guard.HeldLock("upgraded")),
				guard.NewUnderLock(sink, quiet, guard.HeldLock("upgraded")),
				guard.NewUnderLock(sink, quiet, guard.HeldLock("other node")),
				guard.NewInNode(sink, quiet, guard.HeldLock("upgraded")),
				guard.NewEmbedded(sink, quiet, guard.HeldLock("upgraded"), true),
			} {
				closeGuard(t, g)
				leaveOpen(t, g, strconv.Itoa(i))
				sink.change(func() { sink.attempts[i].voidable = i != unvoidable })
			}
			g := guard.NewEmbedded(followerSink{sink}, quiet, guard.HeldLock("upgraded"), alone)
			defer closeGuard(t, g)
			runResolver(t, g, unselective{voidsAll})
			want := []string{first, "open", "open", "open", "open"}
			if ledger := sink.outcomes(); !slices.Equal(ledger, want) {
				t.Errorf("with alone %v the ledger has %v, want %v", alone, ledger, want)
			}
		})
	}
}
