package ledger

import (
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
	// NoRecord is the sink's to set, when it has no fence, grant or suspension for the root.
	// It turns false when the root leaves memory.
	NoRecord bool
	// reported says that Ledger.Appended has heard of a row.
	reported bool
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

// Append files a copy of the row, and sets its Sequence.
func (rl *RootLedger) Append(row *Row) {
	rl.load()
	l := rl.ledger
	l.rows++
	rl.rows++
	row.Sequence = l.rows
	if l.Appended != nil {
		l.Appended(rl.root, row, !rl.reported)
		rl.reported = true
	}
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
		rl.running = rl.Rows().tally()
		rl.running.lastChained = &l.lastChained
	}
	if grown || rl.running != nil {
		l.cache.reweigh(rl)
	}
}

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

// readRootState shows the tail's rows to visit. The root must have no pending rows, so
// that no checkpoint in flight is changing what it reads.
func (h *history) readRootState(root ident.Root, hasher *hasher, visit func(*Row) bool) (o rootState) {
	if value, found := h.state.Get(rootKey(headPrefix, root)); found {
		o.head = decodeHead(value)
		o.head.makeFilterSlots()
		h.scanStored(root, o.head.indexed.sequence, func(row *Row) bool {
			o.tail.add(hasher.sum(row.Carrier, row.Key))
			return visit(row)
		})
	}
	return o
}

// readRoot changes nothing, so several may run at once.
func (l *Ledger) readRoot(root ident.Root) rootState {
	return l.readRootState(root, new(newHasher(l.meta.hashKey, l.tuning.hashMask)), func(*Row) bool { return true })
}

func (rl *RootLedger) load() {
	if rl.loadIfNew(); !rl.loaded {
		rl.open(rl.ledger.readRoot(rl.root))
	}
}

// loadIfNew loads a root that takes no read, because the store is known not to have it.
func (rl *RootLedger) loadIfNew() {
	if !rl.loaded && !rl.ledger.state.MayHave(rootKey(headPrefix, rl.root)) {
		rl.open(rootState{})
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
