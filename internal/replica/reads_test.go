package replica_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
)

func (w *world) readInRound(via nodeID) *result {
	r, options := &result{}, replica.CallOptions{Timeout: time.Second, Gathered: true}
	w.node(via).Call(group, replicatest.Read(), options, func(reply proto.Message, err error) {
		*r = result{true, reply, err}
	})
	return r
}

func TestARoundsEntryConfirmsItsReadsWithNoOtherMessage(t *testing.T) {
	framesOfRounds := func(withReads bool) (frames int) {
		w := newWorld(t, 1, 3, A, B, C)
		w.mustWrite(1, A, A, B, C)
		w.carry = func(p packet) []packet {
			frames++
			return []packet{p}
		}
		for round := range 10 {
			w.submit(A)
			var read *result
			if withReads {
				read = w.readInRound(A)
			}
			w.pump(A, B, C)
			if withReads && len(replicatest.Values(read.reply)) <= round {
				t.Fatalf("the read gave %+v", read)
			}
		}
		return frames
	}
	if with, without := framesOfRounds(true), framesOfRounds(false); with != without {
		t.Fatalf("ten rounds took %d frames with a read each, and %d without", with, without)
	}
}

func TestAReadThatIsAloneInItsRoundWaitsForNoEntry(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(1, A, A, B, C)
	read := w.readInRound(A)
	w.pump(A, B, C)
	if len(replicatest.Values(read.reply)) != 1 {
		t.Fatalf("the read gave %+v", read)
	}
}

func TestAnEntryFromBeforeAReadDoesNotConfirmIt(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(1, A, A, B, C)
	var late []packet
	w.carry = func(p packet) []packet {
		if p.to == A {
			late = append(late, p)
			return nil
		}
		return []packet{p}
	}
	earlier := w.submit(A)
	w.pump(A, B, C)
	w.carry = nil
	w.elect(B, C)
	w.mustWrite(1, B, B, C)

	w.submit(A)
	read := w.readInRound(A)
	w.pump(A)
	w.carry = func(packet) []packet { return nil }
	for _, p := range late {
		w.node(A).Receive(p.from, p.frame)
	}
	w.pump(A)
	if !w.confirmed(earlier) {
		t.Fatal("the late acknowledgements did not commit the earlier entry")
	}
	w.carry = nil
	w.await("the answer", func() bool { return read.done })
	if read.err == nil {
		t.Fatalf("a deposed leader answered %v", replicatest.Values(read.reply))
	}
}
