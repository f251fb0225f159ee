package sink_test

import (
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/reason"
)

func TestAPersonSettlesAHoldOnlyAfterItsCarriersCalls(t *testing.T) {
	w := coretest.NewWorld(t)
	first, second := w.Root("first", 0, "mail"), w.Root("second", 0, "mail")
	c := w.Carrier(first, "c", "mail")
	hold := func(key string) sink.Op {
		admit := coretest.Admit(c, key, "gateway")
		admit.Voidable, admit.VoidScope = true, []byte("mcp/helpers private:hold=empty")
		attempt := w.Expect(admit, sink.Permitted).Row.Attempt
		return sink.Op{Kind: sink.Settle, Carrier: c, Key: []byte(key), Attempt: attempt, Outcome: ident.Committed}
	}
	byAPerson := func(op sink.Op) sink.Op {
		op.SettledBy, op.Note = []byte("ada"), []byte("no helper runs")
		return op
	}
	w.Permit(w.Carrier(first, "sibling", "mail"), "call", ident.Committed)
	call := w.Permit(c, "call", ident.Committed)
	settled, own, abandoned := byAPerson(hold("settled")), hold("own"), byAPerson(hold("abandoned"))
	hold("another")
	w.Want(w.Do(settled).Err(), reason.Invalid)
	w.Expect(own, sink.Recorded)
	abandoned.Outcome = ident.Abandoned
	w.Expect(abandoned, sink.Recorded)

	w.Must(w.Rebind(c, second))
	w.Revoke(first)
	rebound := w.Permit(c, "under the second root", ident.Committed)
	w.Expect(byAPerson(call), sink.Recorded)
	w.Want(w.Do(settled).Err(), reason.Invalid)
	w.Expect(rebound, sink.Recorded)
	w.Expect(settled, sink.Recorded)

	// A settlement that is repeated gets its receipt.
	w.Permit(c, "later", ident.Committed)
	w.Expect(settled, sink.Replayed)
}

// A gateway's resolver ends a hold because its holder has stopped, with no declared time.
func TestAnAttestedExitIsNamedWhoeverEndsThePermit(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("root", 0, "mail"), "c", "mail")
	w.Permit(c, "call", ident.Committed)
	hold, read := coretest.Admit(c, "hold", "gateway"), coretest.Admit(c, "read", "gateway")
	hold.Voidable, hold.VoidScope = true, []byte("mcp/helpers private:hold=empty")
	read.Declaration = []byte("no-effects=tool:read")
	for want, admit := range map[string]sink.Op{
		"exit-attested-by=kubernetes": hold, "no-effects=tool:read": read,
	} {
		attempt := w.Expect(admit, sink.Permitted).Row.Attempt
		settle := sink.Op{Kind: sink.Settle, Carrier: c, Key: admit.Key, Attempt: attempt, Outcome: ident.Committed}
		attest := settle
		attest.Outcome, attest.SettledBy, attest.Note = ident.Open, []byte("kubernetes"), []byte("it has exited")
		w.Expect(attest, sink.Recorded)
		row := w.Do(settle).Row
		w.Check(string(row.Declaration) == want && len(row.SettledBy) == 0,
			"the row relies on %q and the word of %q, want %q", row.Declaration, row.SettledBy, want)
	}
}
