package sink

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/service"
)

// standing is what the partition knows of a carrier's roots.
type standing struct {
	carrier     ident.Carrier
	birthFenced bool
	// granted has the other roots that were given the carrier, oldest first.
	granted [][]byte
	// ended: no root can ever authorize it here again. It never turns false.
	ended bool
}

func (m *machine) standing(carrier ident.Carrier) standing {
	// A marked book says that its root has no record, which is so for nearly every effect.
	book := m.ledger.Book(carrier.Birth)
	if book.Marked {
		return standing{carrier: carrier}
	}
	birth := m.roots.Get(string(carrier.Birth))
	if book.Marked = birth == nil; book.Marked {
		return standing{carrier: carrier}
	}
	s := standing{carrier: carrier, birthFenced: birth.FenceIndex != 0}
	s.ended = s.birthFenced
	if grants := birth.Grants[carrier.Ordinal]; grants != nil {
		s.granted, s.ended = grants.Roots, grants.Ended
	}
	return s
}

// fencedFor is fenced for one of a carrier's roots.
func (m *machine) fencedFor(s standing, root ident.Root) bool {
	if root == s.carrier.Birth {
		return s.birthFenced
	}
	return m.fenced(root)
}

// authorize returns the newest root of the carrier that is unfenced and in view, or else a refusal.
func (m *machine) authorize(s standing, view slotRanges) (ident.Root, Status) {
	refusal := betweenRoots
	for _, granted := range slices.Backward(s.granted) {
		if root := viewRoot(granted); !m.fenced(root) {
			if view.contain(root.Slot()) {
				return root, 0
			}
			refusal = staleView
		}
	}
	switch {
	case !s.birthFenced && view.contain(s.carrier.Home()):
		return s.carrier.Birth, 0
	case !s.birthFenced:
		return "", staleView
	case s.ended:
		return "", revoked
	}
	return "", refusal
}

// known answers a Commit, Admit or GiveUp whose key has a past, or returns 0.
func (m *machine) known(op *Op, s standing, digest *[32]byte) Status {
	recalled := m.recallKey(op, s)
	if recalled && m.result.Row.Outcome != ident.Failed {
		if m.result.Row.PayloadDigest != *digest {
			return keyReused
		}
		return Replayed
	}
	switch open := m.permits.find(op.Carrier, op.Key); {
	case open == nil && recalled:
		return Replayed
	case open == nil:
		return 0
	case !bytes.Equal(open.admit.PayloadDigest, digest[:]):
		return keyReused
	case !bytes.Equal(open.admit.Holder, op.Holder):
		open.contested = true
		return inProgress
	default:
		m.result.Row.Attempt = open.attempt
		return Permitted
	}
}

func (o *Op) digest() [32]byte {
	if o.Kind == Commit {
		return sha256.Sum256(o.Payload)
	}
	return [32]byte(o.PayloadDigest)
}

// run applies one operation, and leaves the rest of its answer in m.result.
func (m *machine) run(op *Op, at stamp, out *applied) Status {
	s := m.standing(op.Carrier)
	if op.Kind == Settle {
		return m.settle(op, s, at, out)
	}
	digest := op.digest()
	status := m.known(op, s, &digest)
	if op.Kind == GiveUp {
		return m.giveUp(op, s, status, at, out)
	}
	if status != 0 {
		return status
	}
	root, refusal := m.authorize(s, at.view)
	if refusal != 0 {
		return refusal
	}
	if op.Kind == Admit {
		m.record.Attempts++
		m.permits.open(op, root, m.record.Attempts, at.timeMs)
		m.result.Row.Attempt = m.record.Attempts
		return Permitted
	}
	row := ledger.Row{Carrier: op.Carrier, Key: op.Key, PayloadDigest: digest, TimeMs: at.timeMs}
	row.Outcome, row.Result = m.commit(op, root)
	return m.file(s, root, &row)
}

func (m *machine) commit(op *Op, root ident.Root) (ident.Outcome, []byte) {
	effect := service.Effect{Carrier: op.Carrier, Root: root, Sequence: m.ledger.Rows() + 1, Key: op.Key, Payload: op.Payload}
	result, err := m.atomic.Apply(&m.state, effect)
	if err == nil {
		err = limits.Count("bytes of result", len(result), limits.Result)
	}
	if err != nil {
		m.state.discard()
		text := err.Error()
		return ident.Declined, []byte(text[:min(len(text), limits.Result)])
	}
	m.state.keep()
	return ident.Committed, result
}

func (m *machine) settle(op *Op, s standing, at stamp, out *applied) Status {
	open := m.permits.find(op.Carrier, op.Key)
	if open == nil || open.attempt != op.Attempt {
		if m.recallAttempt(op, s) {
			return Replayed
		}
		return noSuchPermit
	}
	ref := op.ExternalRef
	if op.Outcome == ident.Abandoned {
		ref = slices.Concat([]byte("abandoned by "), op.Holder, []byte(": "), op.ExternalRef)
		m.audit.Append(&apiv1.AuditEvent{
			TimeMs: at.timeMs, Actor: string(op.Holder), Action: "abandon", Target: m.names.AttemptID(open.attempt), Detail: string(op.ExternalRef),
		})
	}
	row := attemptRow(&open.admit, open.attempt, op.Outcome, at)
	row.Result, row.ExternalRef = op.Payload, ref
	return m.close(s, open, row, out)
}

func (m *machine) close(s standing, open *permit, row *ledger.Row, out *applied) Status {
	if last := m.permits.close(open); last && m.fencedFor(s, open.root) {
		out.drained = append(out.drained, open.root)
	}
	return m.file(s, open.root, row)
}

// giveUp makes sure that the holder has no open attempt, and never gets one.
func (m *machine) giveUp(op *Op, s standing, known Status, at stamp, out *applied) Status {
	switch {
	case known == Permitted:
		open := m.permits.find(op.Carrier, op.Key)
		return m.close(s, open, attemptRow(&open.admit, open.attempt, ident.Failed, at), out)
	case m.result.Row.Outcome != 0: // The key or the holder is spent already.
		return known
	case s.ended && known == 0:
		return revoked
	case s.ended:
		return known
	}
	// The holder's Admit may still be on its way. A failed row turns it away.
	m.record.Attempts++
	if status := m.file(s, op.Carrier.Birth, attemptRow(op, m.record.Attempts, ident.Failed, at)); known == 0 {
		return status
	}
	return known
}

func attemptRow(admit *Op, attempt uint64, outcome ident.Outcome, at stamp) *ledger.Row {
	return &ledger.Row{
		Carrier: admit.Carrier, Key: admit.Key, PayloadDigest: admit.digest(), Outcome: outcome, TimeMs: at.timeMs,
		Attempt: attempt, Holder: admit.Holder, Operation: admit.Operation,
	}
}
