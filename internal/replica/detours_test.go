package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

// dropLinks loses what the first node of each pair sends to the second.
func (w *world) dropLinks(pairs ...[2]nodeID) {
	w.carry = func(p packet) []packet {
		if slices.Contains(pairs, [2]nodeID{p.from, p.to}) {
			return nil
		}
		return []packet{p}
	}
}

func (w *world) mustConfirmAfter(wait time.Duration, caller nodeID) {
	w.t.Helper()
	w.submit(caller)
	w.run(wait, w.everyone()...)
	value := w.submit(caller)
	w.run(time.Second, w.everyone()...)
	if !w.confirmed(value) || w.node(caller).LeaderOf(group) != A {
		w.t.Fatalf("node %d got %v, and knows the leader %d", caller, w.outcomes[value], w.node(caller).LeaderOf(group))
	}
}

func TestCallsGoAroundABrokenLink(t *testing.T) {
	for _, caller := range []nodeID{C, D} {
		for _, links := range [][][2]nodeID{{{caller, A}, {A, caller}}, {{caller, A}}, {{A, caller}}} {
			w := newWorld(t, 1, 4, A, B, C)
			w.resumes(caller)
			w.dropLinks(links...)
			w.mustConfirmAfter(time.Second, caller)
			w.mustConfirmAfter(time.Minute, caller)

			w.carry = nil
			w.run(time.Second, w.everyone()...)
			w.carry = func(p packet) []packet {
				if p.lane == replica.LaneCalls && p.from != A && p.to != A {
					t.Errorf("node %d passes a call to node %d after the link is back", p.from, p.to)
				}
				return []packet{p}
			}
			w.mustConfirmAfter(0, caller)
			w.heal(A, B, C)
		}
	}
}

func TestADetourThatBreaksIsReplaced(t *testing.T) {
	for _, lost := range []nodeID{B, C} {
		w := newWorld(t, 1, 4, A, B, C)
		w.dropLinks([2]nodeID{D, A})
		w.mustConfirmAfter(time.Second, D)
		w.dropLinks([2]nodeID{D, A}, [2]nodeID{D, lost})
		w.mustConfirmAfter(2*time.Second, D)
	}
}

func TestOnlyTheAuthoritysNodesPassCallsOn(t *testing.T) {
	w := newWorld(t, 1, 5, A, B, C)
	w.dropLinks([2]nodeID{D, A}, [2]nodeID{D, B}, [2]nodeID{D, C})
	value := w.submit(D)
	w.run(3*time.Second, w.everyone()...)
	if w.confirmed(value) {
		t.Error("a call went through node E")
	}
	for via, taken := range map[nodeID]bool{B: true, E: false} {
		w.packets = nil
		w.node(A).Receive(via, replica.PassedEchoRequest(D))
		if answered := len(w.packets) > 0; answered != taken {
			t.Errorf("a frame that node %d passes on is taken: %t", via, answered)
		}
	}
}
