package sink_test

import (
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/reason"
)

// A permit's string is not signed, so its attempt alone must never lead to a permit.
func TestASettlementNeedsItsPermitsCarrierKeyAndAttempt(t *testing.T) {
	w := coretest.NewWorld(t)
	root := w.Root("r", 0, "mail")
	c := w.Carrier(root, "c", "mail")
	settles := []sink.Op{
		w.Permit(c, "k", ident.Committed), w.Permit(c, "l", ident.Committed),
		w.Permit(w.Carrier(root, "sibling", "mail"), "k", ident.Committed),
		w.Permit(w.Carrier(w.Root("other", 0, "mail"), "c", "mail"), "k", ident.Committed),
	}
	for _, own := range settles {
		for _, other := range settles {
			if mixed := own; other.Attempt != own.Attempt {
				mixed.Attempt = other.Attempt
				w.Want(w.Do(mixed).Err(), reason.NotFound)
			}
		}
	}
	for _, own := range settles {
		w.Check(w.Expect(own, sink.Recorded).Row.Attempt == own.Attempt, "attempt %d got another's row", own.Attempt)
	}
}
