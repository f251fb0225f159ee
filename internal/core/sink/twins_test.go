package sink_test

import (
	"bytes"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/reason"
)

func TestAnAnswerWithNoBodyAdmitsTwins(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := coretest.NewWorld(t)
		root := w.Root("r", 0, "mail")
		first := coretest.Admit(w.Carrier(root, "a", "mail"), "k", "h")
		twin := coretest.Admit(w.Carrier(root, "b", "mail"), "k", "h")
		first.Exclusive, twin.Exclusive = true, true
		answer := sink.Op{Kind: sink.Settle, Carrier: first.Carrier, Key: first.Key, Outcome: ident.Open}
		answer.Attempt = w.Expect(first, sink.Permitted).Row.Attempt
		w.Want(w.Do(twin).Err(), reason.InProgress)
		answer.SetEmptyAnswer()
		w.Expect(answer, sink.Recorded)
		if restarts {
			w.Restart()
		}
		w.Expect(twin, sink.Permitted)
	}
}

func TestAKeyIsNotReusedWhileItsPermitMayStillFail(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	first, other := coretest.Admit(c, "k", "h1"), coretest.Admit(c, "k", "h2")
	other.PayloadDigest = bytes.Repeat([]byte{7}, 32)
	// The leader has seen no permit when it proposes the second.
	got := w.StartOps(first, other).Results()
	w.Must(got[0].Err())
	w.Want(got[1].Err(), reason.InProgress)
	w.Want(w.Do(other).Err(), reason.InProgress)
	w.Expect(coretest.GiveUp(c, "k", "h1"), sink.Recorded)
	w.Expect(other, sink.Permitted)
}
