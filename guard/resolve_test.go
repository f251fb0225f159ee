package guard_test

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

type resolverFunc func(context.Context, guard.Attempt) (guard.Resolution, error)

func (f resolverFunc) Resolve(ctx context.Context, a guard.Attempt) (guard.Resolution, error) {
	return f(ctx, a)
}

func (resolverFunc) Resolves(voidScope string) bool { return voidScope == "" }

// unselective hides that method.
type unselective struct{ guard.Resolver }

// resolveFor runs the resolver for that long on the fake clock, and returns the ledger.
func resolveFor(t *testing.T, d time.Duration, sink *fakeSink, resolver resolverFunc) []string {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	newGuard(sink).RunResolver(ctx, resolver)
	return sink.outcomes()
}

func TestOnlyAClearResolutionSettles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := &fakeSink{around: func(_ string, n int, apply func() error) error {
			if n == 1 {
				return errLost
			}
			return apply()
		}}
		for _, key := range []string{"committed", "failed", "unknown", "abandoned", "", "unreachable"} {
			sink.open(key, nil)
		}
		ledger := resolveFor(t, time.Second, sink, func(_ context.Context, a guard.Attempt) (guard.Resolution, error) {
			if a.Key == "unreachable" {
				return guard.Resolution{Outcome: ident.Failed}, guard.NotDone(io.EOF)
			}
			return guard.Resolution{Outcome: ident.ParseOutcome(a.Key)}, nil
		})
		if want := []string{"committed", "failed", "unknown", "open", "open", "open"}; !slices.Equal(ledger, want) {
			t.Errorf("the ledger has %v, want %v", ledger, want)
		}
	})
}

// byKey takes an attempt's key for its outcome.
var byKey resolverFunc = func(_ context.Context, a guard.Attempt) (guard.Resolution, error) {
	if a.Key == "unreachable" {
		return guard.Resolution{Outcome: ident.Failed}, io.EOF
	}
	return guard.Resolution{Outcome: ident.ParseOutcome(a.Key)}, nil
}

var voidsAll resolverFunc = func(context.Context, guard.Attempt) (guard.Resolution, error) {
	return guard.Resolution{Outcome: ident.Failed}, nil
}

func runResolver(t *testing.T, g *guard.Guard, resolver guard.Resolver) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	g.RunResolver(ctx, resolver)
}

func TestOneResolverDoesNotVoidAnothersAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := &fakeSink{}
		for _, key := range []string{"committed", "refused", "failed", "unknown", "open", "unreachable"} {
			sink.open(key, nil)
		}
		expect := func(want ...string) {
			t.Helper()
			if ledger := sink.outcomes(); !slices.Equal(ledger, want) {
				t.Errorf("the ledger has %v, want %v", ledger, want)
			}
		}
		runResolver(t, newGuard(sink), unselective{voidsAll})
		expect("open", "open", "open", "open", "open", "open")
		runResolver(t, newGuard(sink), unselective{byKey})
		expect("committed", "refused", "open", "open", "open", "open")
		runResolver(t, newGuard(sink), byKey)
		expect("committed", "refused", "failed", "unknown", "open", "open")
	})
}

// mailOnly claims a scope that no attempt of these tests has.
type mailOnly struct{ guard.Resolver }

func (mailOnly) Resolves(voidScope string) bool { return voidScope == "mail" }

func TestANodesResolverVoidsOnlyTheAttemptsOfNodes(t *testing.T) {
	quiet := slog.New(slog.DiscardHandler)
	in := func(
		newGuard func(guard.Sink, *slog.Logger, *guard.Lock, string) *guard.Guard, place string,
	) func(guard.Sink) *guard.Guard {
		return func(sink guard.Sink) *guard.Guard { return newGuard(sink, quiet, guard.HeldLock("upgraded"), place) }
	}
	handler, embedded := in(guard.NewInNode, "here"), in(guard.NewEmbedded, "here")
	for name, test := range map[string]struct {
		guard    func(guard.Sink) *guard.Guard
		resolver guard.Resolver
		voided   []int
	}{
		"a handler's":                     {handler, unselective{voidsAll}, []int{0, 1}},
		"a handler's, with another claim": {handler, mailOnly{voidsAll}, nil},
		"a handler's, at another place":   {in(guard.NewInNode, "there"), unselective{voidsAll}, nil},
		"an upstream":                     {embedded, unselective{voidsAll}, []int{2, 3}},
		"an upstream with another claim":  {embedded, mailOnly{voidsAll}, []int{2, 3}},
		"an upstream at another place":    {in(guard.NewEmbedded, "there"), unselective{voidsAll}, nil},
		"an upstream with no place":       {in(guard.NewEmbedded, ""), mailOnly{voidsAll}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sink := &fakeSink{}
				var want []string
				for i, g := range []*guard.Guard{
					guard.NewInNode(sink, quiet, guard.HeldLock("node"), "here"),
					guard.NewInNode(sink, quiet, nil, "here"),
					guard.NewEmbedded(sink, quiet, guard.HeldLock("node"), "here"),
					guard.NewEmbedded(sink, quiet, nil, "here"),
					newGuard(sink), guard.NewUnderLock(sink, quiet, guard.HeldLock("a program")),
					// A node of release 0.4.0 had this guard.
					guard.NewUnderLock(sink, quiet, guard.HeldLock("upgraded")),
				} {
					closeGuard(t, g)
					leaveOpen(t, g, strconv.Itoa(i))
					sink.change(func() { sink.attempts[i].voidable = true })
					want = append(want, "open")
				}
				for _, i := range test.voided {
					want[i] = "failed"
				}
				g := test.guard(sink)
				defer closeGuard(t, g)
				runResolver(t, g, test.resolver)
				if ledger := sink.outcomes(); !slices.Equal(ledger, want) {
					t.Errorf("the ledger has %v, want %v", ledger, want)
				}
			})
		})
	}
}

// An adapter such as River's makes the Effect itself, so the scope can come only from the upstream.
func TestTheExampleClaimsAnEffectThatNamesNoScope(t *testing.T) {
	mail := &outbox{}
	if scope := (guard.Effect{}).For(mail).VoidScope; !mail.Resolves(scope) {
		t.Errorf("the outbox does not resolve its own scope %q", scope)
	}
}

func TestStuckPermitsDoNotHoldUpOthers(t *testing.T) {
	for _, test := range []struct {
		stuck  int
		within time.Duration
	}{
		{stuck: 1, within: 150 * time.Millisecond},
		// More than can run at once: they get one turn, and then go last.
		{stuck: 300, within: 6 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			sink := &fakeSink{}
			for i := range test.stuck + 1000 {
				sink.open(strconv.Itoa(i), nil)
			}
			var running, most atomic.Int64
			ledger := resolveFor(t, test.within, sink,
				func(ctx context.Context, a guard.Attempt) (guard.Resolution, error) {
					defer running.Add(-1)
					if now := running.Add(1); now > 256 {
						most.Store(now)
					}
					if i, _ := strconv.Atoi(a.Key); i < test.stuck {
						<-ctx.Done()
						return guard.Resolution{}, ctx.Err()
					}
					time.Sleep(10 * time.Millisecond)
					return guard.Resolution{Outcome: ident.Failed}, nil
				})
			if slices.Contains(ledger[:test.stuck], "failed") || slices.Contains(ledger[test.stuck:], "open") ||
				most.Load() != 0 {
				t.Errorf("with %d stuck, %d ran at once, and the ledger has %v", test.stuck, most.Load(), ledger)
			}
		})
	}
}

func TestOtherRootsSlowJobsDoNotHoldUpARevoke(t *testing.T) {
	for _, roots := range []int{1, 4, 2000} {
		synctest.Test(t, func(t *testing.T) {
			const slowJobs, revoked = 4000, 300
			sink := &fakeSink{fenced: true}
			for i := range slowJobs {
				sink.open("slow", nil)
				sink.attempts[i].liveRoot = strconv.Itoa(i % roots)
			}
			time.AfterFunc(time.Second, func() {
				for range revoked {
					sink.open("revoked", nil)
				}
			})
			ledger := resolveFor(t, 1100*time.Millisecond, sink,
				func(ctx context.Context, a guard.Attempt) (guard.Resolution, error) {
					if a.Key == "slow" {
						<-ctx.Done()
						return guard.Resolution{}, ctx.Err()
					}
					return guard.Resolution{Outcome: ident.Committed}, nil
				})
			if slices.Contains(ledger[slowJobs:], "open") {
				t.Errorf("behind %d other roots, the revoke still waits", roots)
			}
		})
	}
}

func TestARootsManyTasksAreAskedAboutRarelyAndEndPromptly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks, running = 200, 100 * time.Second
		sink, finish := &fakeSink{fenced: true}, time.Now().Add(running)
		for i := range tasks {
			sink.open(strconv.Itoa(i), nil)
		}
		var questions atomic.Int64
		ask := func(context.Context, guard.Attempt) (guard.Resolution, error) {
			time.Sleep(50 * time.Millisecond)
			if time.Now().After(finish) {
				return guard.Resolution{Outcome: ident.Committed}, nil
			}
			questions.Add(1)
			return guard.Resolution{Outcome: ident.Open}, nil
		}
		ledger := resolveFor(t, running+time.Second, sink, ask)
		if most := tasks + 10*int64(running.Seconds()); questions.Load() > most || slices.Contains(ledger, "open") {
			t.Errorf("after %d questions, and at most %d, the ledger has %v", questions.Load(), most, ledger)
		}
	})
}

func TestAGuardSaysWhyItsResolverLeavesAPermitOpen(t *testing.T) {
	var logged strings.Builder
	g := guard.New(&fakeSink{}, slog.New(slog.NewTextHandler(&logged, nil)))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	g.RunResolver(ended, nil)
	timesOut := func(context.Context, guard.Attempt, []byte) (guard.Result, error) { return guard.Result{}, io.EOF }
	_, _ = g.Do(t.Context(), effect, guard.Func(timesOut))
	if !strings.Contains(logged.String(), "set Effect.Voidable") {
		t.Errorf("the log has %q", &logged)
	}
}
