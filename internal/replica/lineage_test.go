package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

func (w *world) copyDisks() (copies []disks) {
	for _, n := range w.nodes {
		copies = append(copies, n.clone())
	}
	return copies
}

// goOnFrom begins a history on those disks, and gives it some entries.
func (w *world) goOnFrom(old []disks, entries int) {
	for _, id := range w.everyone() {
		w.restore(id, old[id-1])
	}
	clear(w.applied)
	w.await("a leader", func() bool { return w.ready(A, B, C) })
	w.mustWrite(entries, A, A, B, C)
}

func (w *world) mustStopAtFork(id nodeID, last replica.Position) {
	w.t.Helper()
	if _, forked := errors.AsType[*replica.ForkedError](w.node(id).failed); !forked {
		w.t.Errorf("node %d runs on: %+v", id, w.node(id).status())
	}
	if w.restore(id, w.node(id).disks); w.node(id).status().Last != last {
		w.t.Errorf("its log ended at %v, and now it is %+v", last, w.node(id).status())
	}
}

func TestTheNewestDiskFollowsNoOtherHistoryWithTheSameTerms(t *testing.T) {
	for _, sinceBackup := range []int{1, 6, 300} {
		w := newWorld(t, 1, 3, A, B, C)
		old := w.copyDisks()
		w.goOnFrom(old, 3)
		newest := w.node(B).clone()
		w.goOnFrom(old, sinceBackup)

		w.restore(B, newest)
		last := w.node(B).status().Last
		w.run(3*time.Second, A, B, C)
		w.mustStopAtFork(B, last)
	}
}

func TestARunningMemberTakesNoSnapshotOfAnotherHistory(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	old := w.copyDisks()
	w.mustWrite(3, A, A, B, C)
	w.run(time.Second, A, B, C)
	last := w.node(C).status().Last

	clear(w.applied)
	w.restore(A, old[0])
	w.restore(B, old[1])
	w.run(time.Second, A, B)
	if err := errors.Join(w.node(A).Vouch(group, C), w.node(B).Vouch(group, C)); err != nil {
		t.Fatal(err)
	}
	w.run(3*time.Second, A, B)
	w.mustWrite(300, A, A, B)
	w.run(5*time.Second, A, B, C)
	w.mustStopAtFork(C, last)
}
