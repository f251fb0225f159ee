package ledger

import (
	"bytes"

	"github.com/rootfence/rootfence/ident"
)

// RootLedger is the rows filed under one root.
//
// A checkpoint's Write reads root, head and the frozen generation's span. None of
// them changes before Done, and a root with pending rows is never evicted.
type RootLedger struct {
	ledger *Ledger
	root   ident.Root
	// loaded says that head, rows and tail are set. Only Find and Append need them.
	loaded        bool
	used, retired bool
	// listed says that the directory has the root, or will once its pending rows are stored.
	listed bool
	// NoRecord is the sink's to set, when it has no fence or grant for the root.
	// It turns false when the root leaves memory.
	NoRecord bool
	// rows counts the root's rows, pending ones too.
	rows uint64
	// tail has the rows after those indexed. It stops growing at the length that makes a checkpoint index it.
	tail tailSet
	// nextTail takes the place of tail once the checkpoint in flight has indexed that.
	nextTail tailSet
	head     head
	// spans has the pending rows of the two generations, by the parity of their numbers.
	spans [2]span
	// running is the tallies of all the rows, for a root too busy to add them up on demand.
	running *tallySet
	cacheEntry
}

// Find visits the rows with exactly this carrier and key until visit returns
// false. The order may differ between replicas. A row is valid only during its
// visit, which must not call the ledger.
func (rl *RootLedger) Find(carrier ident.Carrier, key []byte, visit func(*Row) bool) {
	rl.load()
	l := rl.ledger
	q := query{carrier: carrier, key: key, fingerprint: l.fingerprint(carrier, key), visit: visit}
	if !l.active.find(rl, &q) || !l.frozen.find(rl, &q) || !rl.findInTail(&q) {
		return
	}
	for i := len(rl.head.runs) - 1; i >= 0; i-- {
		if rl.head.runs[i].finished() && !rl.findInRun(i, &q) {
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

func (rl *RootLedger) findInTail(q *query) bool {
	if !rl.tail.mayHave(q.fingerprint) || !rl.storedAfter(rl.head.indexed) {
		return true
	}
	escaping := *q
	return rl.ledger.scanStored(rl.root, rl.head.indexed.sequence, escaping.offer)
}

func (rl *RootLedger) findInRun(i int, q *query) bool {
	r := &rl.head.runs[i]
	number := r.pageOf(q.fingerprint)
	l := rl.ledger
	if r.filters[number] == nil && l.cache.hasRoomForFilters() {
		rl.keepFilters(r, r.readFilters(l.state, number))
	}
	known := r.filters[number]
	if known != nil && !known.mayHave(q.fingerprint) {
		return true
	}
	page := r.readPage(l.state, number, l.page[:0])
	l.page = page
	if known == nil && l.cache.makeRoom(rl, rl.head.runs[:i], filterBytes(len(page))) {
		rl.keepFilter(r, number, newFilter(page))
	}
	escaping := *q
	var searched uint64
	for _, e := range page {
		if e.fingerprint != q.fingerprint || e.sequence <= searched {
			continue
		}
		// A chunk lies within one run, so searching all of it repeats no visit.
		var more bool
		searched, more = l.scanChunkOf(rl.root, e.sequence, escaping.offer)
		if !more {
			return false
		}
	}
	return true
}

// Append files a copy of the row, and sets its Sequence.
func (rl *RootLedger) Append(row *Row) {
	rl.load()
	l := rl.ledger
	l.rows++
	rl.rows++
	row.Sequence = l.rows
	if l.FirstVersion {
		l.lastChained = l.rows
	}
	f := l.fingerprint(row.Carrier, row.Key)
	pending := l.active.add(rl, f, row)
	tail := &rl.tail
	if rl.indexedBy(l.frozen, &l.tuning) {
		tail = &rl.nextTail
	}
	grown := uint64(tail.rows) < l.tuning.indexRows && tail.add(f)
	if pending == l.tuning.hotRows {
		l.active.hot = append(l.active.hot, rl)
	}
	if rl.running != nil {
		rl.running.add(row)
	} else if pending >= l.tuning.hotRows {
		rl.running = l.tally(rl)
	}
	if grown || rl.running != nil {
		l.cache.reweigh(rl)
	}
}

// Summary sums the rows. Its cost follows the number of carriers, and not the number of rows.
func (rl *RootLedger) Summary() Summary {
	if rl.running != nil {
		return rl.running.summary()
	}
	return rl.ledger.tally(rl).summary()
}

// Scan visits the rows with a sequence above after, ascending, until visit returns
// false. A row is valid only during its visit, which must not call the ledger.
func (rl *RootLedger) Scan(after uint64, visit func(*Row) bool) { rl.ledger.scan(rl, after, visit) }

// Retire hints that the root is fenced, so that its memory is freed as soon as
// its rows are stored. It changes no answer.
func (rl *RootLedger) Retire() { rl.ledger.cache.retire(rl) }

// storedAfter reports whether the store may have rows of the root that follow a point in its history.
func (rl *RootLedger) storedAfter(point point) bool {
	return !rl.loaded || rl.rows-rl.pendingRows() > point.rows
}

func (rl *RootLedger) pendingRows() uint64 {
	return rl.ledger.active.spanOf(rl).rows + rl.ledger.frozen.spanOf(rl).rows
}

// rootState is what a root needs from the store before Find and Append: a bounded amount.
type rootState struct {
	head head
	tail tailSet
}

// readRootState changes nothing. The root must have no pending rows, so that no
// checkpoint in flight is changing what it reads.
func (l *Ledger) readRootState(root ident.Root) (o rootState) {
	if value, found := l.state.Get(rootKey(headPrefix, root)); found {
		o.head = decodeHead(value)
		o.head.makeFilterSlots()
		hasher := newHasher(l.meta.hashKey, l.tuning.hashMask)
		l.scanStored(root, o.head.indexed.sequence, func(row *Row) bool {
			o.tail.add(hasher.sum(row.Carrier, row.Key))
			return true
		})
	}
	return o
}

func (rl *RootLedger) load() {
	if !rl.loaded {
		rl.open(rl.ledger.readRootState(rl.root))
	}
}

func (rl *RootLedger) open(o rootState) {
	rl.head, rl.tail, rl.rows, rl.loaded = o.head, o.tail, o.head.indexed.rows+uint64(o.tail.rows), true
	rl.ledger.cache.reweighIndex(rl)
}

// indexedBy reports whether the checkpoint of a generation indexes the tail.
func (rl *RootLedger) indexedBy(g *generation, t *tuning) bool {
	return g.spanOf(rl).end >= rl.head.indexed.rows+t.indexRows
}

func (rl *RootLedger) keepFilter(r *run, page uint64, f filter) {
	r.filters[page] = f
	rl.ledger.cache.chargeFilters(rl, f.size())
}
