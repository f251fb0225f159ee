package sim

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestDeclarationScripts(t *testing.T) {
	t.Parallel()
	moved := func(s script) plan {
		p := s.plan()
		p.upstreamChanged = true
		return p
	}
	runScriptsOn(t, moved, []script{
		{"reads race a fence", three, readsRaceAFence},
		{"read holds no suspension", three, readHoldsNoSuspension},
		{"cancelled read frees its key", three, cancelledReadFreesItsKey},
		{"rebound carrier reads again", three, reboundCarrierReadsAgain},
		{"declared time is another upstream's", three, declaredTimeIsAnotherUpstreams},
	})
}

// read admits a call that has no effects. Its attempt is 0 unless it gets a permit.
func (w *world) read(e *history.Effect) (attempt uint64, result *sink.Result) {
	digest := sha256.Sum256(nil)
	admit := sink.Op{
		Kind: sink.Admit, Holder: []byte(w.name("reader")), PayloadDigest: digest[:],
		Declaration: []byte("no-effects=POST /chat"),
	}
	w.persist(e, func() bool {
		var err error
		result, err = w.operate(e, admit)
		return err == nil || errors.Is(err, reason.Revoked)
	})
	if result.Status == sink.Permitted {
		attempt = result.Row.Attempt
		w.history.Reading(e, attempt)
	}
	return attempt, result
}

func (w *world) endRead(e *history.Effect, attempt uint64, outcome ident.Outcome, answer string) (row ident.Outcome) {
	w.persist(e, func() bool {
		settle := sink.Op{Kind: sink.Settle, Attempt: attempt, Outcome: outcome, Payload: []byte(answer)}
		result, err := w.operate(e, settle)
		row = result.Row.Outcome
		return err == nil
	})
	return row
}

func (w *world) mustAcknowledge(root *history.Root) {
	if !w.cut(root, 2000) {
		history.Violate(history.Progress, "the revoke of %s waits for a call that has no effects", root)
	}
}

// Some holders settle around the fence, one after the certificate, and one never. The ledger must match the leaf.
func readsRaceAFence(w *world) {
	root, carrier := w.agent()
	late := w.history.Effect(carrier, mail, w.name("key"))
	attempt, _ := w.read(late)
	w.read(w.history.Effect(carrier, mail, w.name("key")))
	for range 12 {
		w.launch(func() {
			e := w.history.Effect(carrier, mail, w.name("key"))
			w.sleep(w.between(ms/10, 8*ms))
			if attempt, _ := w.read(e); attempt != 0 {
				w.endRead(e, attempt, oneOf(w.random, ident.Committed, ident.Open, ident.Unknown), "")
			}
		})
	}
	w.sleep(3 * ms)
	w.mustAcknowledge(root)
	w.persist(root, func() bool { return w.certifyOnceFinal(root) })
	w.node(7).crash(true)
	w.node(7).start()
	w.endRead(late, attempt, ident.Committed, "an answer")
}

func readHoldsNoSuspension(w *world) {
	root, carrier := w.agent()
	w.read(w.history.Effect(carrier, mail, w.name("key")))
	if _, held := w.pause(root, 2000); !held {
		history.Violate(history.Progress, "the suspension of %s waits for a call that has no effects", root)
	}
	w.unpauseAll()
}

func (w *world) mustReadAgain(e *history.Effect) (attempt uint64) {
	if attempt, _ = w.read(e); attempt == 0 {
		history.Violate(history.Progress, "%s has no answer, and may not run again", e)
	}
	return attempt
}

func cancelledReadFreesItsKey(w *world) {
	_, carrier := w.agent()
	e := w.history.Effect(carrier, mail, w.name("key"))
	w.endRead(e, w.mustReadAgain(e), ident.Open, "")
	w.endRead(e, w.mustReadAgain(e), ident.Unknown, "an error")
	w.endRead(e, w.mustReadAgain(e), ident.Committed, "an answer")
	if _, again := w.read(e); string(again.Row.Result) != "an answer" {
		history.Violate(history.P7, "%s was answered, and its replay is %+v", e, again)
	}
}

// Its first root's fence comes before the holder's check, so the holder gives the permit back unused.
func reboundCarrierReadsAgain(w *world) {
	root, carrier := w.agent()
	e := w.history.Effect(carrier, mail, w.name("key"))
	attempt := w.mustReadAgain(e)
	must(errors.Join(w.rebind(w.rootIn(1), carrier)...))
	w.mustAcknowledge(root)
	if outcome := w.endRead(e, attempt, ident.Failed, ""); !outcome.FreesKey() {
		history.Violate(history.P6, "%s was never sent, and its holder is told that it is %s", e, outcome)
	}
	w.endRead(e, w.mustReadAgain(e), ident.Committed, "an answer")
}

// The request went to an upstream that takes much longer than is declared about the present one.
func declaredTimeIsAnotherUpstreams(w *world) {
	root, carrier := w.agent()
	holder := w.history.Holder(w.history.Effect(carrier, mail, w.name("key")), w.name("holder"), "pay")
	holder.VoidScope = declared.Place("https://slow.example")
	must(w.hold(holder, habits{upstream: ident.Open, landsAfter: 8 * finishedWithin}))
	w.cut(root, uint32(4*finishedWithin/ms))
	w.sleep(8 * finishedWithin)
	w.persist(holder, func() bool {
		return w.settle(holder, sink.Op{Attempt: holder.Permit(), Outcome: ident.Committed})
	})
}
