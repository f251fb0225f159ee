package guard_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/reason"
)

// electingSink loses its first batch, and holds the others until it has a leader. It takes no single calls.
type electingSink struct {
	guard.Sink
	elected       chan struct{}
	batches, held atomic.Int64
}

func (*electingSink) Service() string { return "mail" }

func (s *electingSink) Send(calls []*apiv1.SinkCall, take func([]*apiv1.SinkAnswer)) {
	lost := s.batches.Add(1) == 1
	if !lost {
		s.held.Add(int64(len(calls)))
		<-s.elected
	}
	var answers []*apiv1.SinkAnswer
	for _, call := range calls {
		answer := &apiv1.SinkAnswer{Id: call.Id}
		switch {
		case lost:
			answer.Error = reason.ToProto(errLost)
		case call.Admit != nil:
			answer.Permit, answer.Proceed = call.Admit.Key, true
		default:
			answer.Receipt = &apiv1.Receipt{Outcome: call.Settle.Outcome}
		}
		answers = append(answers, answer)
	}
	take(answers)
}

func TestEffectsThatLostTheirLeaderDoNotSwampTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := &electingSink{elected: make(chan struct{})}
		g := guard.New(sink, nil)
		defer closeGuard(t, g)
		effects := slices.Repeat([]guard.Effect{effect}, 3000)
		for i := range effects {
			effects[i].Key = strconv.Itoa(i)
		}
		var committed atomic.Int64
		pipeline := guard.NewPipeline(g, returning(guard.Result{}, nil))
		pipeline.Start(t.Context(), effects, func(f []guard.Finished) {
			for _, one := range f {
				if one.Err == nil && one.Response.Receipt.Outcome == "committed" {
					committed.Add(1)
				}
			}
		})
		time.Sleep(time.Second)
		if held := sink.held.Load(); held != 2048 {
			t.Errorf("%d calls wait at the sink, want 2048", held)
		}
		close(sink.elected)
		synctest.Wait()
		if got := committed.Load(); got != int64(len(effects)) {
			t.Errorf("%d of %d effects were committed", got, len(effects))
		}
	})
}

// batchWatcher notes the size of each batch of checks, and holds the batches of admissions while it is stalled.
type batchWatcher struct {
	*fakeSink
	stalled    chan struct{}
	checks     chan int
	admissions atomic.Int64
}

func (s *batchWatcher) Send(calls []*apiv1.SinkCall, take func([]*apiv1.SinkAnswer)) {
	switch {
	case calls[0].Check != nil:
		s.checks <- len(calls)
	case calls[0].Admit != nil && s.stalled != nil:
		s.admissions.Add(int64(len(calls)))
		<-s.stalled
	}
	s.fakeSink.Send(calls, take)
}

func TestTheChecksOfABeatAreOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers = 50
		sink := &batchWatcher{fakeSink: &fakeSink{checksAdmissions: true}, checks: make(chan int, callers)}
		g := newGuard(sink)
		defer closeGuard(t, g)
		var calling sync.WaitGroup
		for i := range callers {
			e := effect
			e.Key = strconv.Itoa(i)
			calling.Go(func() {
				if _, err := g.Do(t.Context(), e, guard.Func(sleepsForTwoBeats)); err != nil {
					t.Error(err)
				}
			})
		}
		calling.Wait()
		if first := <-sink.checks; first != callers || len(sink.checks) > 0 {
			t.Errorf("the first batch has %d checks, and %d batches follow", first, len(sink.checks))
		}
	})
}

func sleepsForTwoBeats(context.Context, guard.Attempt, []byte) (guard.Result, error) {
	time.Sleep(700 * time.Millisecond)
	return guard.Result{}, nil
}

func TestARetryOfAnEffectThatWaitsForTheSinkDoesNotReachIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := &batchWatcher{fakeSink: &fakeSink{checksAdmissions: true}, stalled: make(chan struct{})}
		g, upstream := newGuard(sink), returning(guard.Result{}, nil)
		defer closeGuard(t, g)
		var calling sync.WaitGroup
		do := func(e guard.Effect) {
			calling.Go(func() { _, _ = g.Do(t.Context(), e, upstream) })
			synctest.Wait()
		}
		do(effect)
		time.Sleep(time.Second)
		if _, err := g.Do(t.Context(), effect, upstream); !errors.Is(err, reason.OutcomeUnknown) {
			t.Errorf("the retry got %v", err)
		}
		// Only the sink can tell which of two payloads came first.
		other := effect
		other.Payload = []byte("another")
		if do(other); sink.admissions.Load() != 2 {
			t.Errorf("%d admissions were sent, want the first and the other payload's", sink.admissions.Load())
		}
		close(sink.stalled)
		calling.Wait()
		if _, err := g.Do(t.Context(), effect, upstream); errors.Is(err, reason.OutcomeUnknown) {
			t.Errorf("a retry after the end got %v", err)
		}
	})
}
