package replica_test

import (
	"testing"
	"time"
)

const calmWait, starvedWait = 50 * time.Microsecond, 3 * ms

// waiting lets time pass while each node's threads wait that long for a processor. The default is calmWait.
func (w *wideWorld) waiting(d time.Duration, waits map[nodeID]time.Duration) {
	for ; d > 0; d -= 2 * pace {
		for _, n := range w.nodes {
			if n.Node != nil {
				n.NoteWait(max(waits[n.id], calmWait))
			}
		}
		w.pass(2 * pace)
	}
}

func (w *wideWorld) isStarved(id nodeID) bool {
	_, starved := w.node(id).Starvation()
	return starved
}

func TestALeaderLeavesAStarvedMachineUntilItRecovers(t *testing.T) {
	inGroupsOfEachSize(t, func(t *testing.T, w *wideWorld) {
		w.waiting(5*time.Second, nil)
		term := w.node(A).status().Term
		w.waiting(4*time.Second, map[nodeID]time.Duration{A: starvedWait})
		if !w.leads(B) {
			t.Fatal("B does not lead")
		}
		w.waiting(30*time.Second, map[nodeID]time.Duration{A: starvedWait})
		w.serves(C, pace)
		if now := w.node(B).status().Term; now != term+1 {
			t.Errorf("the term went from %d to %d", term, now)
		}
		if got, _ := w.node(A).Starvation(); got.Wait != starvedWait || got.Others != calmWait || w.isStarved(B) {
			t.Errorf("A reports %+v, and B is starved: %t", got, w.isStarved(B))
		}

		w.waiting(8*time.Second, nil)
		if w.isStarved(A) || !w.leads(B) {
			t.Error("A is still starved, or has not stood back for a while")
		}
		w.waiting(7*time.Second, nil)
		if !w.leads(A) {
			t.Error("A does not lead again")
		}
	})
}

func TestAStarvedMemberSucceedsOnlyIfNoOtherCan(t *testing.T) {
	w, waits := newWideWorld(t, 1, A, B, C), map[nodeID]time.Duration{B: starvedWait}
	w.waiting(5*time.Second, waits)
	w.crash(A)
	w.waiting(2*time.Second, waits)
	if !w.leads(C) {
		t.Fatal("C does not lead")
	}
	w.node(C).Resign()
	w.waiting(time.Second, waits)
	if !w.leads(B) {
		t.Error("B does not lead")
	}
}

func TestNoLeaderMovesFor(t *testing.T) {
	all := func(a, b, c time.Duration) map[nodeID]time.Duration {
		return map[nodeID]time.Duration{A: a, B: b, C: c}
	}
	for name, fault := range map[string]func(*wideWorld){
		"a shortage that all share": func(w *wideWorld) { w.waiting(20*time.Second, all(50*ms, 30*ms, 30*ms)) },
		"a shortage that two share": func(w *wideWorld) { w.waiting(20*time.Second, all(5*ms, 5*ms, 0)) },
		"a tiny difference":         func(w *wideWorld) { w.waiting(20*time.Second, all(ms, 0, 0)) },
		"a shortage that begins first and ends last at the leader": func(w *wideWorld) {
			w.waiting(time.Second, all(5*ms, 0, 0))
			w.waiting(10*time.Second, all(5*ms, 5*ms, 5*ms))
			w.waiting(time.Second, all(5*ms, 0, 0))
		},
		"short stalls": func(w *wideWorld) {
			for range 20 {
				w.node(A).NoteWait(300 * ms)
				w.waiting(time.Second, nil)
			}
		},
		"noise that strikes each in turn": func(w *wideWorld) {
			for range 600 {
				w.waiting(500*ms, map[nodeID]time.Duration{A + nodeID(w.clock/(500*ms))%3: 20 * ms})
			}
		},
		"members that do not say how long they wait": func(w *wideWorld) {
			for _, id := range []nodeID{B, C} {
				w.crash(id)
				w.start(id)
				w.pass(200 * ms)
			}
			for range 500 {
				w.node(A).NoteWait(starvedWait)
				w.pass(2 * pace)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideWorld(t, 1, A, B, C)
			w.waiting(5*time.Second, nil)
			term := w.node(A).status().Term
			fault(w)
			w.waiting(5*time.Second, nil)
			if now := w.node(A).status().Term; now != term {
				t.Errorf("the term went from %d to %d", term, now)
			}
		})
	}
}

func TestAPreferredZoneIsLeftOnlyForMoreThanTheWayCosts(t *testing.T) {
	w := newWideWorld(t, 1, A, B, C)
	w.oneWay = everywhere(20 * ms)
	w.restartAll()
	w.preferZones("a")
	w.waiting(10*time.Second, nil)
	w.waiting(20*time.Second, map[nodeID]time.Duration{A: starvedWait})
	if !w.leads(A) {
		t.Fatal("A has handed over to spare its callers less than the round trip")
	}
	w.waiting(5*time.Second, map[nodeID]time.Duration{A: 30 * ms})
	if !w.leads(B) {
		t.Error("B does not lead")
	}
}

func TestADiskThatKeepsStallingMovesTheLeadershipAFewTimes(t *testing.T) {
	w := newWideWorld(t, 1, A, B, C)
	term := w.node(B).status().Term
	for range 20 {
		w.node(A).stalled = true
		w.submit(A)
		w.pass(2 * time.Second)
		w.node(A).stalled = false
		w.pass(8 * time.Second)
	}
	if moves := w.node(B).status().Term - term; moves == 0 || moves > 10 {
		t.Errorf("the leadership moved %d times", moves)
	}
}
