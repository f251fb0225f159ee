package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/rootfence/rootfence/test/sim/history"
)

// The partition has one replica, so no peer can make up for what its log loses.
//
// https://github.com/sajjadanwar0/soundgate-paper/blob/main/soundgate/README.md
func TestTornTailTwoCrashes(t *testing.T) {
	t.Parallel()
	survived := map[bool]int{}
	for cut, size := 0, 0; cut <= size; cut++ {
		story := func(w *world) {
			root, carrier := w.agent()
			_, other := w.agent()
			torn := w.history.Effect(other, payments, "torn")
			size = w.tearEffect(w.node(1), torn, cut)

			w.persist(root, func() bool { return w.cut(root, 500) && root.Ended() })
			accepted := w.history.Effect(other, payments, "accepted")
			w.persist(accepted, func() bool { return w.attempt(accepted, "pay", habits{}) })
			w.node(1).crash(true)
			w.node(1).start()

			// The history objects to a second receipt for a key, and to any effect after the acknowledgement.
			late := w.history.Effect(carrier, payments, "late")
			for _, e := range []*history.Effect{accepted, late, torn} {
				answers := e.Answers
				w.persist(e, func() bool { return w.attempt(e, "pay", habits{}) && e.Answers > answers })
			}
			if accepted.Answers != 2 || late.Answers != 1 || late.Receipt != nil {
				t.Errorf("cut at byte %d: the acceptance is %+v, and the late effect %+v", cut, *accepted, *late)
			}
			survived[torn.Receipt.Sequence < accepted.Receipt.Sequence]++
		}
		failure := play(script{sinks: []uint64{1}}.plan(), rand.New(rand.NewPCG(1, 0)), nil, story).Failure
		if failure != nil {
			t.Fatalf("cut at byte %d: %v", cut, failure)
		}
	}
	if survived[false] == 0 || survived[true] == 0 {
		t.Errorf("the cuts missed the effect's entry: it survived %d and was lost to %d",
			survived[true], survived[false])
	}
}

// tearEffect cuts the power when that many bytes of an effect's write have reached the
// disk, and starts the node again. It returns the size of the write.
func (w *world) tearEffect(n *node, e *history.Effect, cut int) (size int) {
	w.interruptEffect(n, e)
	n.log.Tear(func(written int) (from, to int) {
		size = written
		return 0, min(cut, written)
	})
	n.marks.Disk().Tear(keepNothing) // The effect's twin would make up for any cut.
	n.start()
	return size
}

// interruptEffect ends the node's process when it has written an effect, and not yet synced it.
func (w *world) interruptEffect(n *node, e *history.Effect) {
	n.stalledUntil = w.now + 100*ms
	w.launch(func() { w.attempt(e, "pay", habits{}) })
	w.sleep(50 * ms)
	writer := n.process.logWriter
	n.crash(false)
	n.log.FailSyncs = true
	for _, submit := range writer.prompt {
		submit()
	}
	writer.step()
}
