package history

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/declared"
)

// Reading records a permit for a call that is declared to have no effects. Its key may have any number.
func (h *History) Reading(e *Effect, attempt uint64) {
	if e.reads == nil {
		e.reads = map[uint64]bool{}
	}
	e.reads[attempt] = false
}

// IsRead reports that the call has no effects, so that its key need have no first answer.
func (e *Effect) IsRead() bool { return len(e.payloads) == 0 }

// checkRead requires that each such permit has one row at most, which names the declaration.
func checkRead(e *Effect, row *apiv1.Receipt) {
	_, attempt, _ := ident.ParseAcceptanceID(row.AttemptId)
	exported, admitted := e.reads[attempt]
	if !admitted || exported || row.Outcome != ident.Read.String() || !declared.IsNoEffects(row.Declaration) {
		Violate(Truthful, "the ledger's row %v is not the one read of an attempt at %s", row, e)
	}
	e.reads[attempt] = true
}

func checkReadsAreListed(e *Effect) {
	for _, exported := range e.reads {
		if !exported {
			Violate(P3, "a read of %s was admitted, and is not in the ledger", e)
		}
	}
}
