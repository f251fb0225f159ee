package ledger

import (
	"bytes"

	"github.com/rootfence/rootfence/ident"
)

// Book is the rows filed under one root.
//
// A checkpoint's Write reads root, head and the frozen generation's span. None of
// them changes before Done, and a book with pending rows is never evicted.
type Book struct {
	ledger *Ledger
	root   ident.Root
	// loaded says that head, rows and tail are set. Only Find and Append need them.
	loaded        bool
	used, retired bool
	// listed says that the directory has the root, or will once its pending rows are stored.
	listed bool
	// Marked is the owner's to set. It spares a lookup elsewhere, and turns false whenever the book leaves memory.
	Marked bool
	// rows counts the root's rows, pending ones too.
	rows uint64
	// tail has the rows after those sealed. It stops growing at the length that makes a checkpoint seal it.
	tail tailSet
	// nextTail takes the place of tail once the checkpoint in flight has sealed that.
	nextTail tailSet
	head     head
	// spans has the pending rows of the two generations, by the parity of their numbers.
	spans [2]span
	// running is the tallies of all the rows, for a root too busy to add them up on demand.
	running *tallySet
	residence
}

// Find visits the rows with exactly this carrier and key until visit returns
// false. The order may differ between replicas. A row is valid only during its
// visit, which must not call the ledger.
func (b *Book) Find(carrier ident.Carrier, key []byte, visit func(*Row) bool) {
	b.load()
	l := b.ledger
	q := query{carrier: carrier, key: key, fingerprint: l.fingerprint(carrier, key), visit: visit}
	if !l.active.find(b, &q) || !l.frozen.find(b, &q) || !b.findInTail(&q) {
		return
	}
	for i := len(b.head.runs) - 1; i >= 0; i-- {
		if b.head.runs[i].finished() && !b.findInRun(i, &q) {
			return
		}
	}
}

// query is one call of Find. Functions that take one return whether to go on.
type query struct {
	carrier     ident.Carrier
	key         []byte
	fingerprint fingerprint
	visit       func(*Row) bool
}

func (q *query) offer(row *Row) bool {
	return row.Carrier != q.carrier || !bytes.Equal(row.Key, q.key) || q.visit(row)
}

func (b *Book) findInTail(q *query) bool {
	if !b.tail.mayHave(q.fingerprint) || !b.storedAfter(b.head.sealed) {
		return true
	}
	escaping := *q
	return b.ledger.scanStored(b.root, b.head.sealed.sequence, escaping.offer)
}

func (b *Book) findInRun(i int, q *query) bool {
	r := &b.head.runs[i]
	number := r.pageOf(q.fingerprint)
	known := r.filters[number]
	if known != nil && !known.mayHave(q.fingerprint) {
		return true
	}
	l := b.ledger
	page := r.readPage(l.state, number, l.page[:0])
	l.page = page
	if known == nil && l.cache.makeRoom(b, b.head.runs[:i], filterBytes(len(page))) {
		b.keepFilter(r, number, newFilter(page))
	}
	escaping := *q
	var searched uint64
	for _, e := range page {
		if e.fingerprint != q.fingerprint || e.sequence <= searched {
			continue
		}
		// A chunk lies within one run, so searching all of it repeats no visit.
		var more bool
		if searched, more = l.scanChunkOf(b.root, e.sequence, escaping.offer); !more {
			return false
		}
	}
	return true
}

// Append files a copy of the row, and sets its Sequence.
func (b *Book) Append(row *Row) {
	b.load()
	l := b.ledger
	l.rows++
	b.rows++
	row.Sequence = l.rows
	if l.FirstVersion {
		l.lastChained = l.rows
	}
	f := l.fingerprint(row.Carrier, row.Key)
	pending := l.active.add(b, f, row)
	tail := &b.tail
	if b.sealedBy(l.frozen, &l.tuning) {
		tail = &b.nextTail
	}
	grown := uint64(tail.rows) < l.tuning.sealRows && tail.add(f)
	if pending == l.tuning.hotRows {
		l.active.hot = append(l.active.hot, b)
	}
	if b.running != nil {
		b.running.add(row)
	} else if pending >= l.tuning.hotRows {
		b.running = l.tally(b)
	}
	if grown || b.running != nil {
		l.cache.reweigh(b)
	}
}

// Summary sums the rows. Its cost follows the number of carriers, and not the number of rows.
func (b *Book) Summary() Summary {
	if b.running != nil {
		return b.running.summary()
	}
	return b.ledger.tally(b).summary()
}

// Scan visits the rows with a sequence above after, ascending, until visit returns
// false. A row is valid only during its visit, which must not call the ledger.
func (b *Book) Scan(after uint64, visit func(*Row) bool) { b.ledger.scan(b, after, visit) }

// Retire hints that the root is fenced, so that its memory is freed as soon as
// its rows are stored. It changes no answer.
func (b *Book) Retire() { b.ledger.cache.retire(b) }

// storedAfter reports whether the store may have rows of the root that follow a point in its history.
func (b *Book) storedAfter(point mark) bool { return !b.loaded || b.rows-b.pendingRows() > point.rows }

func (b *Book) pendingRows() uint64 {
	return b.ledger.active.spanOf(b).rows + b.ledger.frozen.spanOf(b).rows
}

// opening is what a book needs from the store before Find and Append: a bounded amount.
type opening struct {
	head head
	tail tailSet
}

// readOpening changes nothing. The root must have no pending rows, so that no
// checkpoint in flight is changing what it reads.
func (l *Ledger) readOpening(root ident.Root) (o opening) {
	if value, found := l.state.Get(rootKey(headPrefix, root)); found {
		o.head = decodeHead(value)
		o.head.makeFilterSlots()
		hasher := newHasher(l.meta.hashKey, l.tuning.hashMask)
		l.scanStored(root, o.head.sealed.sequence, func(row *Row) bool {
			o.tail.add(hasher.sum(row.Carrier, row.Key))
			return true
		})
	}
	return o
}

func (b *Book) load() {
	if !b.loaded {
		b.open(b.ledger.readOpening(b.root))
	}
}

func (b *Book) open(o opening) {
	b.head, b.tail, b.rows, b.loaded = o.head, o.tail, o.head.sealed.rows+uint64(o.tail.rows), true
	b.ledger.cache.reweighIndex(b)
}

// sealedBy reports whether the checkpoint of a generation seals the tail.
func (b *Book) sealedBy(g *generation, t *tuning) bool {
	return g.spanOf(b).end >= b.head.sealed.rows+t.sealRows
}

func (b *Book) keepFilter(r *run, page uint64, f filter) {
	r.filters[page] = f
	b.ledger.cache.chargeFilters(b, f.size())
}
