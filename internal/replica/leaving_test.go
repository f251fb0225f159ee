package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestARestartWaitsForAVoterThatIsLeaving(t *testing.T) {
	w := newWorld(t, 1, 5, A, B, C)
	w.mustWrite(3, A, A, B, C)
	old := w.node(B).clone()
	w.setMap(newMap(2, 5, D, B, C), w.everyone()...)
	w.await("the first move", func() bool { return len(w.stores(A)) == 0 && len(w.node(D).status().Progress) > 0 })
	w.mustWrite(3, D, B, C, D)

	second := newMap(3, 5, E, B, C).Proto
	second.Groups[0].Leaving = []uint64{uint64(D)}
	w.setMap(must.Get(topology.New(second)), w.everyone()...)
	w.crash(D)
	w.restore(B, old)
	w.restore(C, old.emptied())
	w.run(3*time.Second, A, B, C, E)
	if s := w.node(B).status(); !slices.Equal(s.WaitingFor, []nodeID{D}) {
		t.Fatalf("without the only whole copy, B is %+v", s)
	}
	w.heal(E, B, C)
}

func TestAnAnswerFromAnOldMapHoldsNobodyUpOnceItsSenderHasTheNewOne(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	first, repaired := w.node(B).emptied(), newMap(2, 4, D, B, C)
	w.crash(A)
	w.setMap(repaired, B, C, D)
	w.run(10*time.Second, B, C, D)
	w.mustHaveVoters(D, B, C, D)

	w.restore(B, first)
	w.restore(C, w.node(C).disks)
	w.restore(D, w.node(D).disks)
	w.run(time.Second, B, C, D)
	w.setMap(repaired, B)
	w.resumes(C)
	w.heal(D, B, C)
}
