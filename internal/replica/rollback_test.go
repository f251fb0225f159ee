package replica_test

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

// restartAllAfter backs every disk up, lets the group confirm more appends, and starts the members on their backups.
// Those that keep their disks start on those. It returns every frame of the seconds that follow.
func restartAllAfter(t *testing.T, appends int, keep nodeID) (w *world, sent []packet) {
	w = newWorld(t, 1, 3, A, B, C)
	w.mustWrite(2, A, A, B, C)
	backups := map[nodeID]disks{}
	for _, n := range w.nodes {
		backups[n.id] = n.clone()
	}
	w.mustWrite(appends, A, A, B, C)
	if keep == 0 {
		clear(w.applied) // The group will use the lost indexes again.
	}
	for _, n := range w.nodes {
		if w.crash(n.id); n.id != keep {
			n.disks = backups[n.id]
		}
		n.now = 2 * time.Hour
	}
	w.packets, w.random = nil, rand.New(rand.NewPCG(2, 0))
	w.carry = func(p packet) []packet {
		sent = append(sent, p)
		return []packet{p}
	}
	for _, id := range w.everyone() {
		w.start(id)
	}
	w.run(3*time.Second, A, B, C)
	return w, sent
}

// Nothing in the group can tell the two apart, so the best is to say that it is suspect. An archive then decides.
func TestARollbackOfEveryDiskIsARestartAndLeavesTheGroupSuspect(t *testing.T) {
	_, afterRestart := restartAllAfter(t, 0, 0)
	w, afterRollback := restartAllAfter(t, 3, 0)
	if len(afterRestart) == 0 || !reflect.DeepEqual(afterRestart, afterRollback) {
		t.Error("the members say something else after the rollback, so it could be detected")
	}
	for _, n := range w.nodes {
		if s := n.status(); !s.Ready || !s.Suspect {
			t.Errorf("node %d says %+v", n.id, s)
		}
	}
}

func TestAnyOneDiskThatIsNotRolledBackKeepsEverything(t *testing.T) {
	for _, keep := range []nodeID{A, B, C} {
		w, _ := restartAllAfter(t, 3, keep)
		w.heal(A, B, C)
	}
}
