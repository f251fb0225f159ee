package sink

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/token"
)

// A call that the service's owner has declared to have no effects holds no revoke. Its Admit names that declaration,
// so what follows depends on the log alone. No Admit before version 4 names one.

func (p *permit) hasNoEffects() bool { return p.noEffects }

// fileReads ends such calls of a root, in the entry that fences or suspends it. So no row follows a signed leaf,
// and the fence is confirmed at once. It comes before the fence is set, since the entry reports the root itself.
func (m *machine) fileReads(root ident.Root, only *pb.Subset) {
	var reads []*permit
	for _, p := range m.permits.within(root, only) {
		if p.hasNoEffects() {
			reads = append(reads, p)
		}
	}
	slices.SortFunc(reads, byAttempt)
	for _, p := range reads {
		row := p.rowAs(ident.Read, p.timeMs)
		row.Declaration = p.admit().Declaration
		freeIfUnanswered(&row)
		m.permits.close(p)
		m.blotOperation(&row)
		m.ledger.Root(root).Append(&row)
	}
}

// asRead returns a holder's settlement as it applies to the permit. However a call with no effects has ended,
// nothing is left to land. Only an answer that is no failure is kept for replays.
func (p *permit) asRead(op *Op, at stamp) *Op {
	mayHaveActed := op.Outcome == ident.Committed || op.Outcome == ident.Unknown || op.Outcome == ident.Open
	byAPerson := len(op.SettledBy) > 0 && op.Outcome != ident.Open
	if !p.hasNoEffects() || !mayHaveActed && op.Outcome != ident.Read || byAPerson {
		return op
	}
	read := *op
	read.SettledBy, read.Note = nil, nil // It does not rest on an attester's word.
	read.Outcome, read.Declaration, read.ExternalRef = ident.Read, p.admit().Declaration, nil
	workerFailed := at.version >= topology.FifthVersion && op.leftBehind() == traits.NextRun
	if op.Outcome == ident.Unknown || workerFailed {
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

// An Admit's operation is only a label. What patterns match is its call, which the Admit keeps in its ExternalRef.
const (
	sameCall = "="
	// otherCall is followed by the call, unless that is too long to keep, or is no call.
	otherCall = ":"
)

// SetCall makes an Admit, which has its Operation, keep its call for the declarations that are made later.
func (o *Op) SetCall(call string) {
	switch {
	case len(call) > limits.Operation || call == token.NoCall:
		o.ExternalRef = codec.BytesOf(otherCall)
	case call == codec.View(o.Operation):
		o.ExternalRef = codec.BytesOf(sameCall)
	default:
		o.ExternalRef = []byte(otherCall + call)
	}
}

// call returns what the permit was admitted for, or "" if that is not known.
func (p *permit) call() string {
	admit := p.admit()
	kept, operation := codec.View(admit.ExternalRef), codec.View(admit.Operation)
	// Up to release 0.4.0 only the operation was kept. A guard shortens a long one, by up to one character too many.
	const longestCharacter = 4
	switch {
	case kept == sameCall:
		return operation
	case kept != "":
		return kept[len(otherCall):]
	case p.stop == nil || len(operation) > limits.Operation-longestCharacter:
		return ""
	case admit.Voidable && !callpattern.IsRequest(operation):
		// The gateway's operation is the tool's name, and only its tools' calls are voidable.
		return callpattern.ToolPrefix + operation
	}
	return operation
}

// laterNoEffects returns the declaration that covers a permit which is older than it, or "".
func (p *permit) laterNoEffects(owner *apiv1.Declarations) string {
	if len(owner.GetNoEffects()) == 0 || p.call() == "" {
		return ""
	}
	return declared.NoEffects(owner, p.call())
}

// suspendedReadAge is the age at which a suspension no longer waits for a declared read.
const suspendedReadAge = 6 * time.Second

// holdsSuspension is false for a declared read that has lasted some seconds, since a subscription never ends.
// Its permit stays open, so that its key can still get the answer.
func (r *role) holdsSuspension(p *permit) bool {
	return !p.admit().Read || r.leader.WallTime().UnixMilli()-p.timeMs < suspendedReadAge.Milliseconds() ||
		!declared.At(r.declarations(), p.admit().Upstream()).GetReadsHaveNoEffects()
}

// readUnderWay returns the declaration by which a call has no effects, or "". That is safe to end while its holder may
// still send. A read of a live holder is left to it, since its key would keep the end in place of the answer.
func (r *role) readUnderWay(p *permit, all *apiv1.Declarations) string {
	owner := declared.At(all, p.admit().Upstream())
	silent := r.holderState(p) == ident.HolderSilent
	switch later := p.laterNoEffects(owner); {
	case p.hasNoEffects() && silent:
		return string(p.admit().Declaration)
	case p.hasNoEffects():
	case later != "":
		return later
	case silent && p.admit().Read && owner.GetReadsHaveNoEffects():
		return declared.Reads
	}
	return ""
}
