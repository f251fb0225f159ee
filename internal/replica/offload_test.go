package replica_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestAnUrgentJobWaitsForAnEarlierLeaderships(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.run(time.Second, A, B, C)
	w.node(A).holdNextJob = true
	w.call(A, wrapperspb.Bool(true), time.Minute)
	w.pump(A, B, C)
	slow := w.node(A).heldJob
	if slow == nil {
		t.Fatal("the first job has not begun")
	}
	w.elect(B, C)
	w.run(time.Second, A, B, C)
	w.elect(A, C)
	next := w.call(A, wrapperspb.Bool(true), time.Minute)
	if w.run(time.Second, A, B, C); next.done {
		t.Fatalf("the new leadership's job ran beside the old one's, and gave %v", next.err)
	}
	slow()
	if w.await("the second job", func() bool { return next.done }); next.err != nil {
		t.Error(next.err)
	}
}
