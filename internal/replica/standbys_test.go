package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// announce makes D the standby of A, B and C.
func (w *world) announce() {
	p := newMap(2, 4, A, B, C).Proto
	p.Groups[0].Standbys = []*apiv1.Standby{{Node: uint64(D)}}
	w.setMap(must.Get(topology.New(p)), w.everyone()...)
}

func TestAReplacedMemberReturnsToDisksThatForgotTheMove(t *testing.T) {
	for _, empty := range []bool{true, false} {
		w := newWorld(t, 1, 4, A, B, C)
		w.mustWrite(3, A, A, B, C)
		a, b := w.node(A).clone(), w.node(B).clone()
		if empty {
			a, b = a.emptied(), b.emptied()
		}
		w.announce()
		w.setMap(newMap(3, 4, A, B, D), A, B, D)
		w.run(3*time.Second, A, B, D)
		w.mustHaveVoters(D, A, B, D)
		w.mustWrite(3, A, A, B, D)

		w.restore(A, a)
		w.restore(B, b)
		w.run(3*time.Second, A, B, C)
		if s := w.node(A).status(); !slices.Equal(s.WaitingFor, []nodeID{D}) || w.node(C).status().Leader != 0 {
			t.Fatalf("without the only whole copy, A is %+v", s)
		}
		w.heal(A, B, D)
	}
}

func TestOneRestartDoesNotWaitForAStandby(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.announce()
	w.carry = dropPasses
	w.restore(B, w.node(B).emptied())
	w.run(3*time.Second, A, B, C)
	w.mustHaveVoters(B, A, B, C)
}

func TestARestartOfAllNeedsOnlyTheStandbysOfTheNewestMap(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.announce()
	restartAmong := func(running ...nodeID) {
		for _, id := range []nodeID{A, B, C} {
			w.restore(id, w.node(id).disks)
		}
		w.run(3*time.Second, running...)
		w.mustHaveVoters(A, A, B, C)
	}
	restartAmong(A, B, C, D)
	w.setMap(newMap(3, 4, A, B, C), C)
	restartAmong(A, B, C)
}
