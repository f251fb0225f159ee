package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/reason"
)

func TestCallersLeaveASilentLeaderAsItsSuccessorBegins(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, 4, A, B, C)
		w.resumes(D)
		w.run(time.Second+time.Duration(seed)*pace, w.everyone()...)
		w.cutOff(A)
		var held []*result
		for _, caller := range []nodeID{B, C, D} {
			held = append(held, w.call(caller, replicatest.Read(), time.Minute))
		}
		w.await("a successor", func() bool { return w.leads(B) || w.leads(C) })
		for i, call := range held {
			leader := w.node(B + nodeID(i)).LeaderOf(group)
			if !errors.Is(call.err, reason.OutcomeUnknown) || leader != B && leader != C {
				t.Errorf("seed %d: caller %d follows node %d, and its call is %+v", seed, i, leader, call)
			}
		}
	}
}

// A is slow to answer D, but then says that it no longer leads. Its answer is on a slower lane.
func TestALeaderThatHasSpokenAgainMayStillAnswerAfterItsSuccessorBegins(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.resumes(D)
	late := map[replica.Lane][]packet{}
	w.carry = func(p packet) []packet {
		if p.to != D {
			return []packet{p}
		}
		late[p.lane] = append(late[p.lane], p)
		return nil
	}
	value := w.submit(D)
	w.run(300*ms, w.everyone()...)
	w.elect(B, A, C)
	news := late[replica.LaneUrgent][len(late[replica.LaneUrgent])-1]
	late[replica.LaneUrgent] = nil
	w.run(130*ms, w.everyone()...)
	for _, p := range late[replica.LaneUrgent] {
		if p.from == A {
			w.node(D).Receive(A, p.frame)
		}
	}
	if w.node(D).Receive(news.from, news.frame); w.node(D).LeaderOf(group) != B {
		t.Fatal("D has not heard of B")
	}
	w.carry, w.packets = nil, late[replica.LaneCalls]
	if w.pump(w.everyone()...); !w.confirmed(value) {
		t.Errorf("the call got %v", w.outcomes[value])
	}
}
