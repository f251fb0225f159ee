package sim

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestTwinAndEvictionScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"twin comes while its sibling's request runs", three, twinWaits},
		{"holder asks whether a carrier is fenced", three, carrierIsWatched},
	})
}

func twinWaits(w *world) {
	root, first := w.agent()
	admit := func(holder *history.Holder) history.Answer {
		digest, answered := sha256.Sum256([]byte(holder.Payload)), w.history.Admit(holder)
		answer := answerOf(w.operate(holder.Effect, sink.Op{
			Kind: sink.Admit, Holder: []byte(holder.Name), PayloadDigest: digest[:], Exclusive: true,
		}))
		answered(answer)
		return answer
	}
	holder := w.history.Holder(w.history.Effect(first, mail, "twin"), w.name("holder"), "pay")
	twin := w.history.Holder(w.history.Effect(w.child(root.Self, "sibling"), mail, "twin"), w.name("holder"), "pay")
	permit := admit(holder).Permit
	if early := admit(twin); !errors.Is(early.Err, reason.InProgress) {
		history.Violate(history.Truthful, "%s got %v while its twin had no answer", twin.Effect, early.Err)
	}
	w.settle(holder, sink.Op{Attempt: permit, Outcome: ident.Failed})
	late := admit(twin)
	if late.Err != nil {
		history.Violate(history.Progress, "%s got %v after its twin had ended", twin.Effect, late.Err)
	}
	w.settle(twin, sink.Op{Attempt: late.Permit, Outcome: ident.Failed})
}

func carrierIsWatched(w *world) {
	root, carrier := w.agent()
	evicted := func() bool {
		result, err := w.sendInBatch(w.partitionOf(&history.Effect{Carrier: carrier, Service: mail}),
			sink.Op{Kind: sink.Check, Carrier: carrier.ID})
		return err == nil && result.Status != sink.Stop
	}
	if evicted() {
		history.Violate(history.P6, "%s is evicted under a live root", carrier)
	}
	w.cut(root, 100)
	if !evicted() {
		history.Violate(history.Progress, "%s is not evicted behind its fence", carrier)
	}
}
