package sink

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// A call that the service's owner has declared to have no effects holds no revoke. Its Admit names that declaration,
// so what follows depends on the log alone. No Admit before version 4 names one.

func (p *permit) hasNoEffects() bool { return p.noEffects }

// fileReads ends such calls of a root, in the entry that fences or suspends it. So no row follows a signed leaf,
// and the fence is confirmed at once. It comes before the fence is set, since the entry reports the root itself.
func (m *machine) fileReads(root ident.Root) {
	var reads []*permit
	for _, p := range m.permits.byRoot.of(root) {
		if p.hasNoEffects() {
			reads = append(reads, p)
		}
	}
	slices.SortFunc(reads, byAttempt)
	for _, p := range reads {
		row := attemptRow(p.admit(), p.attempt, ident.Read, stamp{timeMs: p.timeMs})
		row.Declaration = p.admit().Declaration
		freeIfUnanswered(&row)
		m.permits.close(p)
		m.ledger.Root(root).Append(&row)
	}
}

// asRead returns a holder's settlement as it applies to the permit. However a call with no effects has ended,
// nothing is left to land. Only an answer that is no failure is kept for replays.
func (p *permit) asRead(op *Op) *Op {
	mayHaveActed := op.Outcome == ident.Committed || op.Outcome == ident.Unknown || op.Outcome == ident.Open
	if !p.hasNoEffects() || !mayHaveActed && op.Outcome != ident.Read || len(op.SettledBy) > 0 {
		return op
	}
	read := *op
	read.Outcome, read.Declaration, read.ExternalRef = ident.Read, p.admit().Declaration, nil
	if op.Outcome == ident.Unknown {
		read.Payload = nil
	}
	return &read
}

// freeIfUnanswered files the row of such a call beside its key if it has no answer to replay, so the key may run again.
func freeIfUnanswered(row *ledger.Row) {
	if isUnansweredRead(row) {
		row.Key = attemptKey(row.Key, row.Attempt)
	}
}

func isUnansweredRead(row *ledger.Row) bool {
	return row.Outcome == ident.Read && len(row.Result) == 0 && declared.IsNoEffects(codec.View(row.Declaration))
}

// releaseUnused follows the recall of a settled attempt. A holder that a fence overtook before it could act must
// ask for another permit, and not take the fence's row for its key's answer.
func (m *machine) releaseUnused(op *Op) {
	if op.Outcome == ident.Failed && len(op.SettledBy) == 0 && isUnansweredRead(&m.result.Row) {
		m.result.Row.Outcome = ident.Failed
	}
}

// laterNoEffects returns the declaration that covers a permit which is older than it, or "".
func (p *permit) laterNoEffects(owner *apiv1.Declarations) string {
	// A guard shortens a long operation, by up to one character more than it must.
	const longestCharacter = 4
	operation := codec.View(p.admit().Operation)
	if len(owner.GetNoEffects()) == 0 || len(operation) > limits.Operation-longestCharacter {
		return ""
	}
	// The gateway's operation is the tool's name, and only its tools' calls are voidable.
	if p.admit().Voidable && !callpattern.IsRequest(operation) {
		operation = callpattern.ToolPrefix + operation
	}
	return declared.NoEffects(owner, operation)
}
