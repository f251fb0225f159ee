package replica_test

import "testing"

func TestOnlyANewLeaderIsToldThatItWasElected(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	winner, voter := w.node(B).Elected(), w.node(C).Elected()
	w.elect(B, A, C)
	isClosed := func(c <-chan struct{}) bool {
		select {
		case <-c:
			return true
		default:
			return false
		}
	}
	if b, c, next := isClosed(winner), isClosed(voter), isClosed(w.node(B).Elected()); !b || c || next {
		t.Errorf("B was told: %v; C: %v; B again: %v", b, c, next)
	}
}
