package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/sim/history"
)

// In each story, the first thing to meet a permit or a row finds it young.
func TestYoungScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"fence meets a young permit", three, fenceMeetsAYoungPermit},
		{"second holder asks for a young permit's key", three, keyOfAYoungPermit},
		{"list meets a young permit", three, listMeetsAYoungPermit},
		{"node restarts from a checkpoint of young permits and rows", three, restartWhileYoung},
		{"rebound carrier settles by attempt", three, reboundCarrierSettlesByAttempt},
	})
}

// admitted opens a permit, and returns what acts on it and settles it.
func (w *world) admitted(e *history.Effect) (end func()) {
	holder := w.history.Holder(e, w.name("holder"), "pay")
	permit := w.admit(holder, habits{}).Permit
	return func() {
		if permit != 0 && w.act(holder, habits{}) == ident.Committed && !w.settleByAttempt(holder, permit) {
			w.persist(e, func() bool { return w.settle(holder, sink.Op{Attempt: permit, Outcome: ident.Committed}) })
		}
	}
}

func fenceMeetsAYoungPermit(w *world) {
	root, carrier := w.agent()
	end := w.admitted(w.history.Effect(carrier, mail, "young"))
	w.cut(root, 100)
	w.sleep(200 * ms)
	end()
	w.certify(root)
}

func keyOfAYoungPermit(w *world) {
	_, carrier := w.agent()
	e := w.history.Effect(carrier, mail, "young")
	first, second := w.admitted(e), w.admitted(e)
	first()
	second()
}

func listMeetsAYoungPermit(w *world) {
	_, carrier := w.agent()
	e := w.history.Effect(carrier, mail, "young")
	end := w.admitted(e)
	if page := insist(w, w.partitionOf(e), &pb.ListPermits{}); len(page.Permits) != 1 {
		history.Violate(history.Truthful, "%s has a permit, and the list is %v", e, page)
	}
	end()
}

func restartWhileYoung(w *world) {
	_, carrier := w.agent()
	done, open := w.history.Effect(carrier, mail, "done"), w.history.Effect(carrier, mail, "open")
	w.admitted(done)()
	end := w.admitted(open)
	w.sleep(40 * time.Second)
	for _, id := range w.layout.Group(w.partitionOf(open)).Members {
		w.node(id).crash(false)
		w.node(id).start()
	}
	w.useEveryService(carrier)
	w.admitted(done)()
	end()
}

func reboundCarrierSettlesByAttempt(w *world) {
	birth, carrier := w.agent()
	w.rebind(w.rootIn(1), carrier)
	w.cut(birth, 1000)
	w.useEveryService(carrier)
	e := w.history.Effect(carrier, mail, "young")
	w.admitted(e)()
	w.replay(e)
}
