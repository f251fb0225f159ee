package sink

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
)

// A key has at most one lasting row, and any number of failed ones. Only the
// first failure is filed under the key itself, or a key that is retried all day
// against a dead upstream would slow its partition more with each try. A later one
// is filed under attemptKey, with a second row under holderKey that names the
// attempt. No caller's key has a control character, and no export has a failed row.

func attemptKey(key []byte, attempt uint64) []byte {
	return binary.AppendUvarint(slices.Concat(key, []byte{0}), attempt)
}

func holderKey(key, holder []byte) []byte { return slices.Concat(key, []byte{1}, holder) }

// past is a search of the ledger for the row that answers an operation.
type past struct {
	// attempt, if set, is the one wanted. Otherwise it is the key's lasting row or, failing that, holder's failure.
	attempt uint64
	holder  []byte

	root             ident.Root
	found            *Result
	done, sawFailure bool
	visit            func(*ledger.Row) bool
}

func (p *past) consider(row *ledger.Row) bool {
	failed := row.Outcome == ident.Failed
	p.sawFailure = p.sawFailure || failed
	if p.attempt != 0 && row.Attempt != p.attempt || p.attempt == 0 && failed && !bytes.Equal(row.Holder, p.holder) {
		return true
	}
	p.found.Root, p.found.Row = p.root, *row
	p.found.Row.Result, p.found.Row.Operation = bytes.Clone(row.Result), bytes.Clone(row.Operation)
	p.found.Row.ExternalRef = bytes.Clone(row.ExternalRef)
	p.done = p.attempt != 0 || !failed
	return !p.done
}

// search looks under each root that the carrier has run under, and reports whether m.result has a row.
func (m *machine) search(s standing, key []byte, attempt uint64, holder []byte) bool {
	p := &m.past
	if p.visit == nil {
		p.found, p.visit = &m.result, p.consider
	}
	p.attempt, p.holder, p.done, p.sawFailure = attempt, holder, false, false
	for i := 0; i <= len(s.granted) && !p.done; i++ {
		if p.root = s.carrier.Birth; i > 0 {
			p.root = viewRoot(s.granted[i-1])
		}
		m.ledger.Book(p.root).Find(s.carrier, key, p.visit)
	}
	return m.result.Row.Outcome != 0
}

// recallKey puts into m.result the key's lasting row or, failing that, the holder's failure.
func (m *machine) recallKey(op *Op, s standing) bool {
	if found := m.search(s, op.Key, 0, op.Holder); found || !m.past.sawFailure {
		return found
	}
	if !m.search(s, holderKey(op.Key, op.Holder), 0, op.Holder) {
		return false
	}
	return m.search(s, attemptKey(op.Key, m.result.Row.Attempt), m.result.Row.Attempt, nil)
}

// recallAttempt puts into m.result the row that settled the attempt.
func (m *machine) recallAttempt(op *Op, s standing) bool {
	return m.search(s, op.Key, op.Attempt, nil) || m.search(s, attemptKey(op.Key, op.Attempt), op.Attempt, nil)
}

// file appends the row to the ledger, and makes it the result.
func (m *machine) file(s standing, root ident.Root, row *ledger.Row) Status {
	if row.Outcome == ident.Failed {
		if m.search(s, row.Key, row.Attempt, nil); m.past.sawFailure {
			pointer := ledger.Row{Carrier: row.Carrier, Key: holderKey(row.Key, row.Holder), Outcome: ident.Failed, Attempt: row.Attempt, Holder: row.Holder}
			m.ledger.Book(root).Append(&pointer)
			row.Key = attemptKey(row.Key, row.Attempt)
		}
	}
	m.ledger.Book(root).Append(row)
	m.result.Root, m.result.Row = root, *row
	return Recorded
}
