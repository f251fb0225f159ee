package sim

import (
	"testing"
	"time"
)

// The partition has one replica, so no peer can make up for what its log loses.
func TestTwinScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"the power fails with a twin ahead of the log", []uint64{1}, twinIsAhead},
		{"the log forgets its last batch", []uint64{1}, logForgets(false)},
		{"the log forgets its last batch, and the next twin is torn", []uint64{1}, logForgets(true)},
	})
}

func keepNothing(int) (from, to int) { return 0, 0 }

// Nothing that was confirmed is lost, so the partition must serve again by itself.
func twinIsAhead(w *world) {
	carrier, n := w.begin(), w.node(1)
	w.interruptEffect(n, w.history.Effect(carrier, payments, "torn"))
	n.log.Tear(keepNothing)
	n.marks.Disk().Tear(func(size int) (from, to int) { return 0, size })
	w.restore(1, n.media)
	w.useEveryService(carrier)
}

// The partition must have the effect or wait. If it waits, its log comes back.
func logForgets(tearsNext bool) func(*world) {
	return func(w *world) {
		carrier, n := w.begin(), w.node(1)
		before := n.log.Clone()
		w.pay(1, carrier)
		if tearsNext {
			w.interruptEffect(n, w.history.Effect(carrier, payments, "torn"))
			n.log.Tear(keepNothing)
		}
		n.marks.Disk().Tear(func(size int) (from, to int) { return 0, size / 2 })
		whole := n.clone()
		n.log = before
		w.restore(1, n.media)
		if w.sleep(2 * time.Second); !w.joined(1)() {
			w.restore(1, whole)
		}
		w.useEveryService(carrier)
	}
}
