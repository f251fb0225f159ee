package replica_test

import (
	"testing"
	"time"
)

// Each sync of the slow member takes longer than a candidate's first wait.
func TestTwoMembersElectALeaderThoughOneSyncsSlowly(t *testing.T) {
	const syncTime = 1100 * ms
	for _, id := range []nodeID{B, C} {
		for seed := range uint64(4) {
			w := newWideWorld(t, seed, A, B, C)
			slow := w.node(id)
			sync := func() {
				slow.stalled = true
				slow.TryDisk(func() {})
				w.pass(syncTime)
				slow.stalled = false
				slow.work()
			}
			sync()
			w.crash(A)
			for end := w.clock + 15*time.Second; !w.leads(B) && !w.leads(C); sync() {
				if w.clock > end {
					t.Fatalf("with seed %d and node %d slow, term %d has no leader", seed, id, slow.status().Term)
				}
			}
		}
	}
}
