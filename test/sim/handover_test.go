package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestHandoverScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"effects arrive while the leader hands over", three, effectsMeetAHandover},
		{"successor cannot reach the authority", three, successorHasNoView},
	})
}

// payDuringHandover has node 1 resign under a steady stream of payments.
func (w *world) payDuringHandover(carrier *history.Carrier) {
	const count = 100
	for i := range count {
		if p := w.node(1).process; i == count/10 {
			p.run(false, p.Resign)
		}
		w.send(2, carrier, payments, habits{})
		w.sleep(ms)
	}
	w.sleep(500 * ms)
	if !w.leads(2)() {
		history.Violate(history.Progress, "node 1 has not handed over")
	}
	w.node(1).crashBriefly()
}

func effectsMeetAHandover(w *world) {
	carrier := w.begin()
	before := w.counts["payments: ok"]
	if w.payDuringHandover(carrier); w.counts["payments: ok"] != before+100 {
		history.Violate(history.Progress, "%d of 100 payments were made", w.counts["payments: ok"]-before)
	}
}

// The effects that wait for the successor's view must be refused in the end, and none may pass on the old leader's.
func successorHasNoView(w *world) {
	carrier := w.begin()
	w.dropDetours()
	w.network.cut(time.Second, false, func(from, to topology.NodeID) bool { return from == 2 && to > 5 })
	if w.payDuringHandover(carrier); w.counts["payments: STALE_VIEW"] == 0 {
		history.Violate(history.Progress, "no payment was refused")
	}
}
