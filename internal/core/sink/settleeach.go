package sink

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// A node's own guard has its attempts from the partition itself, and so need not spell a permit for each.
// One SettleEach commits many. It leaves alone every attempt that is not of the usual kind, and the guard then sends
// a Settle, which decides all cases.

// MaxSettled is the most attempts that one SettleEach has.
const MaxSettled = 512

// AppendSettled adds to the payload of a SettleEach an attempt whose effect has happened.
func AppendSettled(b []byte, attempt uint64, holder string, result, externalRef []byte) []byte {
	b = codec.AppendNumbers(b, attempt, sumOfHolder(codec.BytesOf(holder)))
	return codec.AppendBytes(codec.AppendBytes(b, result), externalRef)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sumOfHolder tells two permits with one number apart. A partition that has lost history gives its numbers again,
// and the first holder may still be at work.
func sumOfHolder(holder []byte) uint64 { return uint64(crc32.Checksum(holder, castagnoli)) }

// settled is what AppendSettled has written.
type settled struct {
	attempt, holder     uint64
	result, externalRef []byte
}

// eachSettled ends with the attempt 0 if the payload is malformed.
func eachSettled(payload []byte) iter.Seq[settled] {
	return func(yield func(settled) bool) {
		for in := (codec.Reader{Rest: payload}); len(in.Rest) > 0; {
			s := settled{in.Uvarint(), in.Uvarint(), in.Bytes(), in.Bytes()}
			if in.Failed {
				s.attempt = 0
			}
			if !yield(s) || in.Failed {
				return
			}
		}
	}
}

// countSettled returns 0 for a payload that is malformed or too long.
func countSettled(payload []byte) (n int) {
	for s := range eachSettled(payload) {
		if n++; s.attempt == 0 || n > MaxSettled {
			return 0
		}
	}
	return n
}

// ReadSettled reads from the Row.Result of SettledEach the answer for the next attempt, whose carrier has that birth
// root. The sequence is that of its new row, which is committed. It is 0 if the attempt needs a Settle.
func ReadSettled(in *codec.Reader, birth ident.Root) (sequence uint64, root ident.Root) {
	if sequence, root = in.Uvarint(), viewRoot(in.Bytes()); in.Failed {
		return 0, ""
	} else if root == "" {
		root = birth
	}
	return sequence, root
}

func (m *machine) settleEach(payload []byte, at stamp, out *applied) Status {
	for s := range eachSettled(payload) { // The waits for memory then overlap.
		if p := m.permits.young.find(s.attempt); p != nil {
			m.cursor.noise += p.encoded[0] + p.encoded[len(p.encoded)/2] + p.encoded[len(p.encoded)-1] +
				m.ledger.Touch(p.rows, p.fingerprint) + m.permits.young.touch(s.attempt)
		}
	}
	answers := m.settledAnswers[:0]
	for s := range eachSettled(payload) {
		sequence, root := m.settleOne(s, at, out)
		answers = codec.AppendBytes(binary.AppendUvarint(answers, sequence), root)
	}
	m.result, m.settledAnswers = Result{}, answers
	m.result.Row.TimeMs, m.result.Row.Result = at.timeMs, answers
	return SettledEach
}

// settleOne returns the new row's sequence or 0, and its root unless that is the birth root.
func (m *machine) settleOne(s settled, at stamp, out *applied) (sequence uint64, root ident.Root) {
	if p, row := m.permits.young.find(s.attempt), &m.row; p != nil {
		if p.committedRow(row, at.timeMs); sumOfHolder(row.Holder) != s.holder {
			return 0, ""
		}
		row.Result, row.ExternalRef = s.result, s.externalRef
		m.fileYoung(p, row)
		return row.Sequence, ""
	}
	open := m.permits.findAttempt(s.attempt)
	if open == nil || open.stop != nil || open.hasNoEffects() || sumOfHolder(open.admit().Holder) != s.holder {
		return 0, ""
	}
	op := Op{
		Kind: Settle, Carrier: open.carrier, Key: codec.BytesOf(open.key), Attempt: s.attempt,
		Outcome: ident.Committed, Payload: s.result, ExternalRef: s.externalRef,
	}
	if m.settle(&op, m.rootsOf(op.Carrier), at, out); m.result.Root != op.Carrier.Birth {
		root = m.result.Root
	}
	return m.result.Row.Sequence, root
}

// holdsUpAnother reports that a revoke or a suspension waits for a permit that the operation may close.
// Such a permit is never young once the fence is applied, and until then any settlement may be for one.
func (r *role) holdsUpAnother(op *Op) bool {
	if !r.awaitsPermits() {
		return false
	} else if r.feedsMeetingPermits > 0 && (op.Kind == SettleEach || op.Kind == Settle) {
		return true
	}
	awaited := func(p *permit) bool { return p.isFenced() || r.suspends() && p.isSuspended() }
	if op.Kind != SettleEach {
		return awaited(r.permits.findFull(op.Carrier, op.Key))
	}
	for s := range eachSettled(op.Payload) {
		if awaited(r.permits.findAttempt(s.attempt)) {
			return true
		}
	}
	return false
}
