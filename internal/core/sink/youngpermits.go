package sink

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// Nearly every permit closes within milliseconds, and nobody but its holder ever asks about it. So it begins young: a
// slot in a ring, found by its attempt, whose admission stays in the log's entry. Whoever asks for permits by key, by
// root or in order first promotes those that could match to the full form. The methods find, of, all and findTwin
// do that, and other files must not read the indexes behind them.
//
// Invariants:
//   - A young permit is under its carrier's birth root, and its call may have effects.
//   - No fence, suspension, report of its holder, checkpoint or note in the archive has met it.
//   - Replicas may hold one permit in different forms, so both forms must apply alike.

type youngPermit struct {
	// attempt is 0 in a free slot.
	attempt, fingerprint uint64
	timeMs               int64
	// checkedMs and heardAt are as in a full permit.
	checkedMs int64
	heardAt   replica.Instant
	// rows is a hint, since the root may have left the ledger's memory.
	rows *ledger.RootLedger
	// encoded is the admission.
	encoded []byte
}

// The columns by which young permits are searched.
const (
	rootColumn = iota
	keyColumn
	// twinColumn has 0 for a permit that is not exclusive.
	twinColumn
	columns
)

// column has one hash for each slot of the ring, and counts them by a few bits, so that most searches read none.
type column struct {
	hashes []uint32
	// counts has the permits up to the attempt counted. Only a search raises that, and a follower seldom searches.
	counts  []uint16
	counted uint64
}

func (c *column) countOf(hash uint32) *uint16 { return &c.counts[hash&uint32(len(c.counts)-1)] }

// twinInColumn is never 0.
func twinInColumn(hash uint64) uint32 { return uint32(hash) | 1<<31 }

// youngPermits is the ring. The zero value is empty.
type youngPermits struct {
	// slots has a length that is 0 or a power of two.
	slots   []youngPermit
	columns [columns]column
	// If there are any, first is the oldest attempt, and none is after last.
	first, last uint64
	count       int
}

// The ring has between minYoung and maxYoung slots. A permit is promoted when a later one needs its slot.
const minYoung, maxYoung, countsPerSlot = 64, 4096, 8

func (y *youngPermits) place(attempt uint64) uint64 { return attempt & uint64(len(y.slots)-1) }

// find returns nil unless the attempt, which is not 0, is open and young.
func (y *youngPermits) find(attempt uint64) *youngPermit {
	if y.count > 0 {
		if p := &y.slots[y.place(attempt)]; p.attempt == attempt {
			return p
		}
	}
	return nil
}

// oldest returns nil if there is none.
func (y *youngPermits) oldest() *youngPermit { return y.find(y.first) }

func (y *youngPermits) put(p *youngPermit, hashes [columns]uint32) {
	at := y.place(p.attempt)
	y.slots[at] = *p
	for i, hash := range hashes {
		y.columns[i].hashes[at] = hash
	}
	if y.count++; y.count == 1 {
		y.first = p.attempt
	}
	y.last = p.attempt
}

// most returns at least the number of permits that have the hash in that column.
func (y *youngPermits) most(column int, hash uint32) int {
	if y.count == 0 {
		return 0
	}
	c := &y.columns[column]
	for attempt := max(c.counted+1, y.first); attempt <= y.last; attempt++ {
		if y.find(attempt) != nil {
			*c.countOf(c.hashes[y.place(attempt)])++
		}
	}
	c.counted = y.last
	return int(*c.countOf(hash))
}

// touch reads what dropping the permit will change. The caller must keep the result.
func (y *youngPermits) touch(attempt uint64) (noise byte) {
	for i := range y.columns {
		if c := &y.columns[i]; attempt <= c.counted {
			noise += byte(*c.countOf(c.hashes[y.place(attempt)]))
		}
	}
	return noise
}

func (y *youngPermits) hashesOf(attempt uint64) (hashes [columns]uint32) {
	for i := range hashes {
		hashes[i] = y.columns[i].hashes[y.place(attempt)]
	}
	return hashes
}

func (y *youngPermits) grow() {
	old, size := *y, max(2*len(y.slots), minYoung)
	*y = youngPermits{slots: make([]youngPermit, size)}
	for i := range y.columns {
		y.columns[i] = column{hashes: make([]uint32, size), counts: make([]uint16, countsPerSlot*size)}
	}
	for attempt := old.first; attempt <= old.last; attempt++ {
		if p := old.find(attempt); p != nil {
			y.put(p, old.hashesOf(attempt))
		}
	}
}

// openPermit takes an Admit that is being applied, and returns its attempt.
func (m *machine) openPermit(admit *Op, root ident.Root, timeMs int64) uint64 {
	m.record.Attempts++
	ps, y, attempt := &m.permits, &m.permits.young, m.record.Attempts
	if root != admit.Carrier.Birth || len(admit.Declaration) > 0 {
		ps.open(admit, root, attempt, timeMs)
		return attempt
	}
	for len(y.slots) == 0 || y.count > 0 && attempt-y.first >= uint64(len(y.slots)) {
		if len(y.slots) < maxYoung && 2*y.count >= len(y.slots) {
			y.grow()
		} else {
			ps.promote(y.oldest())
		}
	}
	p := youngPermit{
		attempt: attempt, fingerprint: ps.fingerprint(admit.Carrier, admit.Key), timeMs: timeMs,
		rows: m.ledger.Root(root), encoded: admit.encoded,
	}
	hashes := [columns]uint32{rootColumn: uint32(hashRoot(root)), keyColumn: uint32(p.fingerprint)}
	if admit.Exclusive {
		hashes[twinColumn] = twinInColumn(twinOf(admit).hash())
	}
	y.put(&p, hashes)
	ps.bytes += len(root) + len(p.encoded)
	return attempt
}

// dropYoung frees the slot of a permit under that root.
func (ps *permits) dropYoung(p *youngPermit, root ident.Root) {
	y := &ps.young
	for i := range y.columns {
		if c := &y.columns[i]; p.attempt <= c.counted {
			*c.countOf(c.hashes[y.place(p.attempt)])--
		}
	}
	ps.bytes -= len(root) + len(p.encoded)
	p.attempt, p.encoded = 0, nil
	for y.count--; y.count > 0 && y.oldest() == nil; {
		y.first++
	}
}

func (ps *permits) promote(young *youngPermit) {
	var admit Op
	readAdmit(young.encoded, &admit)
	p := ps.open(&admit, admit.Carrier.Birth, young.attempt, young.timeMs)
	p.checkedMs, p.heardAt = young.checkedMs, young.heardAt
	ps.dropYoung(young, p.root)
}

// promoteWhere promotes the permits that have the hash in that column.
func (ps *permits) promoteWhere(column int, hash uint32) {
	y, c := &ps.young, &ps.young.columns[column]
	if y.most(column, hash) == 0 {
		return
	}
	for attempt, last := y.first, y.last; attempt <= last; attempt++ {
		if c.hashes[y.place(attempt)] == hash {
			if p := y.find(attempt); p != nil {
				ps.promote(p)
			}
		}
	}
}

// promoteUntil promotes the oldest permits, up to and with the first that isLast accepts.
func (ps *permits) promoteUntil(isLast func(timeMs int64) bool) {
	for ended := false; !ended && ps.young.count > 0; {
		p := ps.young.oldest()
		ended = isLast(p.timeMs)
		ps.promote(p)
	}
}

// of returns the root's permits, in an order that differs between replicas.
// The slice is valid until a permit opens or closes.
func (ps *permits) of(root ident.Root) []*permit {
	ps.promoteWhere(rootColumn, uint32(hashRoot(root)))
	return ps.byRoot.of(root)
}

// mostOf returns at least the number of the root's permits, and promotes none.
func (ps *permits) mostOf(root ident.Root) int {
	hash := hashRoot(root)
	most := ps.young.most(rootColumn, uint32(hash))
	if own := ps.byRoot.find(hash, root); own != nil {
		most += len(own.open)
	}
	return most
}

func (ps *permits) count() int { return ps.order.open + ps.young.count }

// committedRow writes the row of a young permit whose effect has happened, without what its holder has to add.
func (p *youngPermit) committedRow(row *ledger.Row, timeMs int64) {
	in := codec.Reader{Rest: p.encoded[1:]}
	*row = ledger.Row{Outcome: ident.Committed, TimeMs: timeMs, Attempt: p.attempt}
	row.Carrier, _ = readCarrier(&in, p.encoded[0])
	row.Key = in.Bytes()
	readAdmitted(in, row)
}

// fileYoung closes a young permit with its committedRow.
func (m *machine) fileYoung(p *youngPermit, row *ledger.Row) {
	rows, fingerprint := p.rows, p.fingerprint
	m.permits.dropYoung(p, row.Carrier.Birth) // The row may end the archive's batch, which notes the open permits.
	m.blotOperation(row)
	m.ledger.RootAt(rows, row.Carrier.Birth).AppendAs(fingerprint, row)
}

// settleYoung applies the usual Settle of a young permit, and reports whether it was one.
func (m *machine) settleYoung(op *Op, at stamp) bool {
	p, row := m.permits.young.find(op.Attempt), &m.row
	if p == nil || op.Outcome != ident.Committed || len(op.Declaration)+len(op.SettledBy)+len(op.Note) > 0 {
		return false
	}
	// A permit's string is not signed, so its attempt alone proves nothing.
	if p.committedRow(row, at.timeMs); row.Carrier != op.Carrier || string(row.Key) != string(op.Key) {
		return false
	}
	row.Result, row.ExternalRef = op.Payload, op.ExternalRef
	m.fileYoung(p, row)
	m.result.Root, m.result.Row = row.Carrier.Birth, *row
	return true
}
