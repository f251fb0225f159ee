package sink

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A key has at most one lasting row, and any number of rows that free it: failed and not processed ones.
// Only the first of those is filed under the key itself, or a key that is retried all day
// against a dead upstream would slow its partition more with each try. A later one
// is filed under attemptKey, with a second, failed row under holderKey that names the
// attempt. No caller's key has a control character, and no export has a failed row.

func attemptKey(key []byte, attempt uint64) []byte {
	return binary.AppendUvarint(slices.Concat(key, []byte{0}), attempt)
}

// amendmentKey is free for the key's amendment, because attempts count from 1.
func amendmentKey(key []byte) []byte { return attemptKey(key, 0) }

func holderKey(key, holder []byte) []byte { return slices.Concat(key, []byte{1}, holder) }

// anyRow, as the attempt of a search, takes the first row that it meets.
const anyRow = math.MaxUint64

// past is a search of the ledger for the row that answers an operation.
type past struct {
	// attempt, if set, is the one wanted. Otherwise it is the key's lasting row or, failing that, holder's failure.
	attempt uint64
	holder  []byte
	// version is that of the entry that is applied or, while a leader screens an operation, that of its next entry.
	version topology.Version

	root             ident.Root
	found            *Result
	done, sawFailure bool
	visit            func(*ledger.Row) bool
}

func (p *past) consider(row *ledger.Row) bool {
	failed := row.Outcome.FreesKey()
	p.sawFailure = p.sawFailure || failed
	wanted := p.attempt == anyRow || p.attempt == row.Attempt
	if p.attempt == 0 {
		wanted = !failed || sameHolder(row.Holder, p.holder, p.version)
	}
	if !wanted {
		return true
	}
	p.found.Root, p.found.Row = p.root, *row
	kept := &p.found.Row
	kept.Result, kept.Operation = bytes.Clone(row.Result), bytes.Clone(row.Operation)
	kept.ExternalRef, kept.Declaration = bytes.Clone(row.ExternalRef), bytes.Clone(row.Declaration)
	kept.SettledBy, kept.Note = bytes.Clone(row.SettledBy), bytes.Clone(row.Note)
	p.done = p.attempt != 0 || !failed
	return !p.done
}

// search looks under each root that the carrier has run under, and reports whether m.result has a row.
func (m *machine) search(s carrierRoots, key []byte, attempt uint64, holder []byte) bool {
	p := &m.past
	if p.visit == nil {
		p.found, p.visit = &m.result, p.consider
	}
	p.attempt, p.holder, p.done, p.sawFailure = attempt, holder, false, false
	lacked := len(m.lacking)
	for i := 0; i <= len(s.granted) && !p.done; i++ {
		p.root = s.carrier.Birth
		if i > 0 {
			p.root = viewRoot(s.granted[i-1])
		}
		m.findUnder(s, p.root, key, p.visit)
	}
	if p.done { // No row in the archive could change the answer.
		m.lacking = m.lacking[:lacked]
	}
	return m.result.Row.Outcome != 0
}

// recallKey puts into m.result the key's lasting row or, failing that, the holder's failure.
func (m *machine) recallKey(op *Op, s carrierRoots) bool {
	if found := m.search(s, op.Key, 0, op.Holder); found || !m.past.sawFailure {
		return found
	}
	if !m.search(s, holderKey(op.Key, op.Holder), 0, op.Holder) {
		return false
	}
	return m.search(s, attemptKey(op.Key, m.result.Row.Attempt), m.result.Row.Attempt, nil)
}

// recallAttempt puts into m.result the row that settled the attempt.
func (m *machine) recallAttempt(op *Op, s carrierRoots) bool {
	return m.search(s, op.Key, op.Attempt, nil) || m.search(s, attemptKey(op.Key, op.Attempt), op.Attempt, nil)
}

// file appends the row to the ledger, and makes it the result.
func (m *machine) file(s carrierRoots, root ident.Root, row *ledger.Row) Status {
	if row.Outcome.FreesKey() {
		m.search(s, row.Key, row.Attempt, nil)
		if m.past.sawFailure {
			pointer := ledger.Row{
				Carrier: row.Carrier, Key: holderKey(row.Key, row.Holder), Outcome: ident.Failed,
				Attempt: row.Attempt, Holder: row.Holder,
			}
			m.ledger.Root(root).Append(&pointer)
			row.Key = attemptKey(row.Key, row.Attempt)
		}
	}
	m.blotOperation(row)
	m.ledger.Root(root).Append(row)
	m.result.Root, m.result.Row = root, *row
	return Recorded
}
