package replica_test

import (
	"testing"
	"time"
)

func TestAGroupThatKeepsTooMuchOfTheLogCheckpointsEarly(t *testing.T) {
	const writes, mostSegments = 200, 45
	w := newWorld(t, 1, 3, A, B, C)
	w.checkpointAge, w.checkpointBytes = time.Hour, 1<<30
	for _, id := range w.everyone() {
		w.restore(id, w.node(id).disks)
	}
	w.resumes(A)
	for range writes {
		value := w.submitPadded(A, 1024)
		w.run(50*time.Millisecond, A, B, C)
		if !w.confirmed(value) {
			t.Fatalf("%.10s was not confirmed", value)
		}
		for _, id := range w.everyone() {
			if names, _ := w.node(id).log.List(); len(names) > mostSegments {
				t.Fatalf("the log of node %d has %d segments", id, len(names))
			}
		}
	}
	w.heal(A, B, C)
}
