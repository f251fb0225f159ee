package guard_test

import (
	"slices"
	"strconv"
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
		pipeline := guard.NewPipeline(g, sink, returning(guard.Result{}, nil))
		pipeline.Start(t.Context(), effects, func(f []guard.Finished) {
			if f[0].Err == nil && f[0].Response.Receipt.Outcome == "committed" {
				committed.Add(1)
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
