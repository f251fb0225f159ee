package replica_test

import (
	"testing"
	"time"
)

func TestTheSpareIsSparedWhileAllCommitsAreSlow(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	const commit = 4 * time.Millisecond
	sentTo := map[nodeID]int{}
	var waiting []packet
	w.carry = func(p packet) []packet {
		if p.from != A {
			waiting = append(waiting, p)
			return nil
		}
		sentTo[p.to]++
		return []packet{p}
	}
	// round reports whether a follower had no frame before the entry committed.
	round := func() (spared bool) {
		clear(sentTo)
		value := w.submit(A)
		w.pump(A, B, C)
		w.node(A).now += commit
		w.pump(A, B, C)
		spared = len(sentTo) == 1
		for _, p := range waiting {
			w.node(A).Receive(p.from, p.frame)
		}
		waiting = nil
		if w.pump(A, B, C); !w.confirmed(value) {
			t.Fatal("the append was not confirmed")
		}
		return spared
	}
	spared := 0
	for i := range 100 {
		if round() && i >= 50 {
			spared++
		}
	}
	// The spare gets its appends every 10 ms, which is in two rounds of five.
	if spared < 25 {
		t.Fatalf("a follower was spared in %d of 50 rounds", spared)
	}
}
