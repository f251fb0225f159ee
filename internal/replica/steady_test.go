package replica_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/disk"
)

// lateRound has A apply entries in one round, each of which takes that long, while B and C run on.
// It returns how long after the round began one of those led, or 0.
func lateRound(w *world, entries int, each time.Duration) (replacedAfter time.Duration) {
	a := w.node(A)
	began := a.now
	a.duringApply = func() {
		for range each / pace {
			a.now += pace
			for _, p := range w.packets {
				if p.from == A {
					w.node(p.to).Receive(A, p.frame)
				}
			}
			w.packets = nil
			w.run(pace, B, C)
			if replacedAfter == 0 && (w.leads(B) || w.leads(C)) {
				replacedAfter = a.now - began
			}
		}
	}
	for range entries {
		w.submit(A)
	}
	w.pump(A, B, C)
	a.duringApply = nil
	return replacedAfter
}

func (w *world) leads(id nodeID) bool { return w.node(id).status().Role == replica.RoleLeader }

func TestALeaderWhoseRoundIsLateKeepsItsPlace(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	term := w.node(A).status().Term
	if after := lateRound(w, 20, 100*time.Millisecond); after != 0 {
		t.Fatalf("a leader that was making progress was replaced after %v", after)
	}
	w.run(time.Second, A, B, C)
	if now := w.node(A).status().Term; now != term || !w.leads(A) {
		t.Errorf("the term went from %d to %d", term, now)
	}
	w.heal(A, B, C)
}

func TestALeaderThatIsStuckIsReplacedAsSoonAsADeadOne(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	if after := lateRound(w, 1, 2*time.Second); after == 0 || after > 650*time.Millisecond {
		t.Errorf("it was replaced after %v", after)
	}
	w.heal(A, B, C)
}

func TestOneStarvedWriteIsNoBadDisk(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.run(time.Second, A, B, C)
	term := w.node(A).status().Term
	w.node(A).stalled = true
	w.submit(A)
	w.run(500*time.Millisecond, A, B, C)
	w.node(A).stalled = false
	w.run(4*time.Second, A, B, C)
	if now := w.node(A).status().Term; now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
}

func TestALeaderWhoseDiskHasStalledHandsOverWithinASecond(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.run(time.Second, A, B, C)
	w.node(A).stalled = true
	w.submit(A)
	if took := w.await("another leader", func() bool { return w.leads(B) || w.leads(C) }); took > time.Second {
		t.Errorf("it took %v", took)
	}
	w.heal(A, B, C)
}

func TestAStallThatAllDisksSharedMovesNoLeader(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.run(time.Second, A, B, C)
	term := w.node(A).status().Term
	for _, n := range w.nodes {
		n.stalled = true
	}
	w.submit(A)
	w.run(time.Second, A, B, C)
	for _, id := range []nodeID{C, B, A} {
		w.node(id).stalled = false
		w.run(200*time.Millisecond, A, B, C)
	}
	w.run(5*time.Second, A, B, C)
	if now := w.node(A).status().Term; now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
}

func TestAWriterThatWaitsForAProcessorMovesNoLeader(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.crash(A)
	w.node(A).lacksCores = true
	w.start(A)
	w.run(10*time.Second, A, B, C)
	term := w.node(A).status().Term
	w.node(A).stalled = true
	w.submit(A)
	w.run(2*time.Second, A, B, C)
	if now := w.node(A).status().Term; now != term || !w.leads(A) {
		t.Errorf("the term went from %d to %d", term, now)
	}
	w.heal(A, B, C)
}

// slowMarks lets the world go on within a sync, as it does while a real disk blocks.
type slowMarks struct {
	replica.Marks
	n *node
}

func (m slowMarks) Dir() disk.FS { return slowDir{m.Marks.Dir(), m.n} }

type slowDir struct {
	disk.FS
	n *node
}

func (d slowDir) Open(name string) (disk.File, int64, error) {
	file, size, err := d.FS.Open(name)
	return slowFile{file, d.n}, size, err
}

type slowFile struct {
	disk.File
	n *node
}

func (f slowFile) Sync() error {
	if meanwhile := f.n.duringSync; meanwhile != nil {
		f.n.duringSync, f.n.stalled = nil, true
		meanwhile()
		f.n.stalled = false
	}
	return f.File.Sync()
}

func TestALeaderWhoseSyncBlocksHandsOverWithinASecond(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.crash(A)
	w.node(A).lacksCores = true
	w.start(A)
	w.run(10*time.Second, A, B, C)
	if !w.leads(A) {
		t.Fatal("A does not lead")
	}
	var took time.Duration
	w.node(A).duringSync = func() { took = w.await("another leader", func() bool { return w.leads(B) || w.leads(C) }) }
	w.submit(A)
	w.run(time.Second, A, B, C)
	if took == 0 || took > time.Second {
		t.Errorf("it took %v", took)
	}
	w.heal(A, B, C)
}
