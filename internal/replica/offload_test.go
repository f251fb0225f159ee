package replica_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rootfence/rootfence/internal/replica/replicatest"
)

func TestACheckpointWaitsForEarlierJobs(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.resumes(A)
	w.run(6*time.Second, A, B, C)
	before := w.call(A, replicatest.Read(), time.Minute)
	w.pump(A, B, C)

	leader := w.node(A)
	leader.holdNextJob = true
	slow := w.call(A, replicatest.Read(), time.Hour)
	w.pump(A, B, C)
	w.mustWrite(3, A, A, B, C)
	w.run(6*time.Second, A, B, C)
	if slow.done || leader.heldJob == nil {
		t.Fatal("the read was not held")
	}
	leader.heldJob()
	w.pump(A, B, C)
	got, want := replicatest.Values(slow.reply), replicatest.Values(before.reply)
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("the job read %v, and the store had %v when it was handed over", got, want)
	}
	w.heal(A, B, C)
}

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
