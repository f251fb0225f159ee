package guard_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/reason"
)

// way is one way to carry out the effect. Each must give the same answers, whatever goes wrong.
type way struct {
	// checked says that the sink checks a permit as it admits it.
	checked bool
	do      func(context.Context, *guard.Guard, *fakeSink, guard.Upstream) (*apiv1.CommitResponse, error)
}

var ways = map[string]way{
	"Do":                         {false, doAlone},
	"Do with single calls":       {true, doWithSingleCalls},
	"Do with a checked permit":   {true, doAlone},
	"a pipeline":                 {true, doInPipeline},
	"a pipeline that must check": {false, doInPipeline},
}

func doAlone(ctx context.Context, g *guard.Guard, _ *fakeSink, u guard.Upstream) (*apiv1.CommitResponse, error) {
	return g.Do(ctx, effect, u)
}

// doWithSingleCalls uses a guard that cannot see that its sink takes batches.
func doWithSingleCalls(
	ctx context.Context, _ *guard.Guard, sink *fakeSink, u guard.Upstream,
) (*apiv1.CommitResponse, error) {
	g := newGuard(struct{ guard.Sink }{sink})
	response, err := g.Do(ctx, effect, u)
	closing, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := g.Close(closing); err != nil {
		return nil, err
	}
	return response, err
}

func doInPipeline(ctx context.Context, g *guard.Guard, _ *fakeSink, u guard.Upstream) (*apiv1.CommitResponse, error) {
	reported := make(chan guard.Finished, 1)
	guard.NewPipeline(g, u).Start(ctx, []guard.Effect{effect}, func(f []guard.Finished) { reported <- f[0] })
	finished := <-reported
	return finished.Response, finished.Err
}

func TestACheckedPermitIsNotUsedOnceItsCallerHasLeft(t *testing.T) {
	for name, w := range ways {
		ctx, cancel := context.WithCancel(t.Context())
		sink := &fakeSink{checksAdmissions: true, around: func(_ string, _ int, apply func() error) error {
			cancel()
			return apply()
		}}
		_, err := w.do(ctx, newGuard(sink), sink, returning(guard.Result{}, nil))
		if ledger := sink.outcomes(); !errors.Is(err, reason.Unavailable) || !slices.Equal(ledger, []string{"failed"}) {
			t.Errorf("%s got %v, with the ledger %v", name, err, ledger)
		}
	}
}

// heldUpstream hands its acts to the test.
type heldUpstream struct {
	guard.Upstream
	acts chan *guard.Act
}

func (u heldUpstream) Start(_ context.Context, acts []*guard.Act) {
	for _, act := range acts {
		u.acts <- act
	}
}

func TestASlowActHoldsUpNoOtherOfItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink, upstream := &fakeSink{checksAdmissions: true}, heldUpstream{acts: make(chan *guard.Act, 2)}
		g, got := newGuard(sink), make([]string, 4)
		defer closeGuard(t, g)
		sink.open("taken", nil)
		effects := []guard.Effect{{Token: "damaged"}, effect, effect, effect}
		effects[1].Key, effects[2].Key, effects[3].Key = "taken", "slow", "quick"
		guard.NewPipeline(g, upstream).Start(t.Context(), effects, func(finished []guard.Finished) {
			for _, f := range finished {
				got[f.Index] += string(f.Response.GetReceipt().GetResult()) + string(reason.Of(f.Err))
			}
		})
		expect := func(want ...string) {
			t.Helper()
			synctest.Wait()
			if !slices.Equal(got, want) {
				t.Errorf("the reports are %q, want %q", got, want)
			}
		}
		checks := func() (n int) {
			sink.change(func() { n = sink.calls["check"] })
			return n
		}
		quick, slow := <-upstream.acts, <-upstream.acts
		quick.End(guard.Result{Body: []byte(quick.Key)}, nil)
		expect("UNAUTHENTICATED", "KEY_REUSED", "", "quick")
		if checks() != 0 {
			t.Errorf("%d checks were made of permits that came checked", checks())
		}
		time.Sleep(time.Second)
		slow.End(guard.Result{Body: []byte(slow.Key)}, nil)
		expect("UNAUTHENTICATED", "KEY_REUSED", "slow", "quick")
		if checks() == 0 {
			t.Error("the slow act showed no sign of life")
		}
	})
}

func TestAPipelinesCallerMayReuseItsBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reused := make(chan struct{})
		sink := &fakeSink{checksAdmissions: true, around: func(kind string, n int, apply func() error) error {
			if kind == "settle" && n == 1 {
				<-reused
				return errLost
			}
			return apply()
		}}
		g, upstream := newGuard(struct{ guard.Sink }{sink}), heldUpstream{acts: make(chan *guard.Act, 1)}
		defer closeGuard(t, g)
		reported := make(chan guard.Finished, 1)
		buffer := []byte("first")
		effects := []guard.Effect{{Token: effect.Token, Key: "k", Payload: buffer}}
		guard.NewPipeline(g, upstream).Start(t.Context(), effects, func(f []guard.Finished) { reported <- f[0] })
		copy(buffer, "reply")
		act := <-upstream.acts
		if string(act.Payload) != "first" {
			t.Errorf("the upstream got %q", act.Payload)
		}
		act.End(guard.Result{Body: buffer}, nil)
		copy(buffer, "other")
		close(reused)
		if result := (<-reported).Response.GetReceipt().GetResult(); string(result) != "reply" {
			t.Errorf("the receipt has %q", result)
		}
	})
}
