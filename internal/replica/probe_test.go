package replica_test

import (
	"testing"
	"time"
)

// A loses the lead while it is cut off, and B's heartbeats wait in the network until it returns.
func TestAFollowerThatReturnsIsSentWhatItLacksOnce(t *testing.T) {
	const writes, size = 100, 4 << 10
	// B hears A's answers by themselves, or in one turn with the one that ends its search.
	for _, oneTurn := range []bool{false, true} {
		w := newWorld(t, 1, 3, A, B, C)
		w.catchUpBytes = 1 << 30
		w.restore(B, w.node(B).disks)
		w.await("B to be ready", func() bool { return w.ready(B) })
		w.run(time.Second, A, B, C)
		var waiting []packet
		w.carry = func(p packet) []packet {
			if p.to == A {
				waiting = append(waiting, p)
			}
			return []packet{p}
		}
		w.elect(B, C)
		election := waiting
		waiting = nil
		for range writes {
			w.submitPadded(B, size)
			w.tick(B, B, C)
		}

		sent := 0
		w.carry = func(p packet) []packet {
			if p.to == A {
				sent += len(p.frame)
			}
			return []packet{p}
		}
		if oneTurn {
			waiting = append(waiting, election...)
			w.node(B).busyUntil = w.node(B).now + pace
		}
		w.packets = waiting
		w.pump(A, B, C)
		w.run(time.Second, A, B, C)
		if sent < writes*size || sent > 3*writes*size {
			t.Errorf("in one turn: %v; A lacked %d bytes, and was sent %d", oneTurn, writes*size, sent)
		}
		w.heal(A, B, C)
	}
}
