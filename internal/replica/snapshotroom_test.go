package replica

import (
	"testing"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestANodeTakesFewSnapshotsAtOnceAndOneBesideAnOldStore(t *testing.T) {
	var in intake
	if !in.enter(1, true) || in.enter(2, true) || !in.enter(1, true) {
		t.Fatal("not just the first of two old stores is being replaced")
	}
	for id := topology.GroupID(3); id < 10; id++ {
		if taken := in.enter(id, false); taken != (id < 2+maxIntake) {
			t.Errorf("the snapshot of the empty group %d was taken: %t", id, taken)
		}
	}
	if in.leave(1); !in.enter(2, true) {
		t.Error("the second old store has not got its turn")
	}
}
