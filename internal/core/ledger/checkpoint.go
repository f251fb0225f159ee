package ledger

import (
	"maps"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// checkpoint stores one generation.
type checkpoint struct {
	ledger  *Ledger
	history history
	tuning  tuning
	// before is the meta record that is in the store, and rows the last sequence to add to it.
	before meta
	rows   uint64
	// tallies are the running ones of the hottest roots, as they stood, which spares hashing their rows again.
	tallies map[*RootLedger]*tallySet
	// unlisted has the roots that left memory before their rows in this generation, if any, were appended.
	unlisted []ident.Root
	erased   map[ident.Root]bool

	// Write leaves these for Done.
	after     meta
	directory directorySizes
	updates   []headUpdate
	spare     *splitSlots
}

// headUpdate is a root's new head, with the filters of the pages just written.
type headUpdate struct {
	owner   *RootLedger
	head    head
	filters []pageFilter
}

type pageFilter struct {
	run, page uint64
	filter    filter
}

// Checkpoint freezes the rows appended since the last one, which must be done.
// It copies at most one tally for every rowsPerCopy rows: the work is in Write.
func (l *Ledger) Checkpoint() store.Checkpoint {
	if l.frozen != nil {
		panic("ledger: a checkpoint began before the last was done")
	}
	l.frozen, l.active, l.spare = l.active, newGeneration(l.active.number+1, l.spare), nil
	const rowsPerCopy = 8
	tallies := map[*RootLedger]*tallySet{}
	for _, rl := range l.frozen.hot {
		if rowsPerCopy*uint64(rl.running.len()) <= l.frozen.spanOf(rl).rows {
			tallies[rl] = rl.running.snapshot()
		}
	}
	unlisted, erased := l.cache.unlisted, l.erased
	l.cache.unlisted, l.erased = nil, nil
	return &checkpoint{
		unlisted: unlisted, erased: erased, directory: l.directory,
		ledger: l, tallies: tallies, tuning: l.tuning, before: l.meta, rows: l.rows,
		history: history{state: l.state, stored: l.stored, lastChained: l.lastChained, frozen: l.frozen},
	}
}

// Write implements store.Checkpoint.
func (c *checkpoint) Write(w store.Writer) {
	c.after, c.updates = c.before, nil
	if c.rows == c.before.rows && len(c.before.replaced)+len(c.unlisted)+len(c.erased) == 0 {
		return
	}
	for _, r := range c.before.replaced {
		for page := range r.pages() {
			w.Delete(pageKey(r.id, page))
			if page%pagesPerGroup == 0 {
				w.Delete(filtersKey(r.id, page/pagesPerGroup))
			}
		}
	}
	c.after.rows, c.after.lastChained, c.after.replaced = c.rows, c.history.lastChained, nil
	writer := rootWriter{checkpoint: c, out: w, hasher: newHasher(c.before.hashKey, c.tuning.hashMask)}
	writer.changes.hasher = newHasher(c.before.hashKey, c.tuning.hashMask)
	for _, root := range c.unlisted {
		writer.changes.remove(root)
	}
	writer.addTag = writer.appendTag
	writer.places = c.history.frozen.byRoot()
	for _, rl := range c.history.frozen.roots {
		if c.erased[rl.root] {
			writer.written += int(c.history.frozen.spanOf(rl).rows)
		} else {
			writer.write(rl)
		}
	}
	for _, root := range slices.Sorted(maps.Keys(c.erased)) {
		writer.erase(root)
	}
	c.directory = writer.changes.write(w, c.history.state, c.directory)
	w.Set(metaKey, appendMeta(nil, &c.after))
	c.spare = newSplitSlots(int(c.rows - c.before.rows))
	for _, part := range c.spare {
		clear(part.table) // New pages fault at their first write, which is better taken here.
	}
}

// Done implements store.Checkpoint.
func (c *checkpoint) Done() {
	l := c.ledger
	if c.after.rows != c.rows || c.after.hashKey != c.before.hashKey {
		panic("ledger: a checkpoint is done that was not written")
	}
	l.meta, l.stored, l.frozen, l.spare = c.after, c.rows, nil, c.spare
	l.directory = c.directory
	for i := range c.updates {
		c.updates[i].install()
	}
	for _, root := range slices.Sorted(maps.Keys(c.erased)) {
		l.cache.forget(root)
	}
	l.cache.afterCheckpoint()
}

func (s *headUpdate) install() {
	rl := s.owner
	l := rl.ledger
	rl.head, rl.tail, rl.nextTail = s.head, rl.nextTail, tailSet{}
	rl.head.makeFilterSlots()
	l.cache.reweighIndex(rl)
	for i := range rl.head.runs {
		r := &rl.head.runs[i]
		for _, f := range s.filters {
			if f.run == r.id && l.cache.makeRoom(rl, rl.head.runs[:i], f.filter.size()) {
				rl.keepFilter(r, f.page, f.filter)
			}
		}
	}
}

// rootWriter writes one root after another, and keeps its buffers between them.
type rootWriter struct {
	*checkpoint
	out    store.Writer
	hasher hasher
	// places has the rows of all the roots in turn, and written counts those done.
	places  []place
	written int
	noise   byte
	// The sorted new entries must outlive the sorts of the pages that they go to.
	freshSorter, pageSorter sorter
	fresh, page             []entry
	key, value, tags        []byte
	changes                 directoryChanges
	// addTag is the method appendTag, which would be allocated at each use.
	addTag func(*Row) bool
	row    Row
}

func (w *rootWriter) write(rl *RootLedger) {
	if rl.indexedBy(w.history.frozen, &w.tuning) {
		w.updates = append(w.updates, w.indexTail(rl))
		w.changes.replace(rl.root, w.writeHead(rl.root, &w.updates[len(w.updates)-1].head), nil)
		return
	}
	s := w.history.frozen.spanOf(rl)
	stored := s.end - s.rows
	w.tags = w.tags[:0]
	if !s.listed {
		w.tags = append(w.tags, w.history.frozen.storedTags[rl]...)
	}
	w.writeChunks(rl, w.addTag)
	switch {
	case s.listed:
		w.changes.extend(rl.root, stored-rl.head.indexed.rows, w.tags)
	case stored == 0: // Even a root with no runs gets a head, so that one filtered read shows a root to be new.
		w.changes.replace(rl.root, w.writeHead(rl.root, &rl.head), w.tags)
	default:
		w.changes.replace(rl.root, appendHead(w.value[:0], &rl.head), w.tags)
	}
}

// writeHead returns the head's bytes, which are valid until the next write.
func (w *rootWriter) writeHead(root ident.Root, h *head) []byte {
	w.key, w.value = append(append(w.key[:0], headPrefix), root...), appendHead(w.value[:0], h)
	w.out.Set(w.key, w.value)
	return w.value
}

func (w *rootWriter) appendTag(row *Row) bool {
	w.tags = appendTag(w.tags, w.hasher.sum(row.Carrier, row.Key))
	return true
}

// writeChunks shows each row to visit, and returns the last sequence.
func (w *rootWriter) writeChunks(rl *RootLedger, visit func(*Row) bool) uint64 {
	const prefetchRows = 32
	g, row := w.history.frozen, &w.row
	var previous origin
	w.value = w.value[:0]
	for left := g.spanOf(rl).rows; left > 0; left-- {
		if w.written%prefetchRows == 0 {
			w.noise += g.prefetch(w.places[w.written:min(w.written+prefetchRows, len(w.places))])
		}
		g.read(w.places[w.written], rl.root, row)
		w.written++
		visit(row)
		w.value, previous = appendRow(w.value, rl.root, row, previous), originOf(row)
		if left == 1 || len(w.value) >= w.tuning.chunkBytes {
			w.key = appendChunkKey(w.key[:0], rl.root, row.Sequence)
			w.out.Set(w.key, w.value)
			w.value, previous = w.value[:0], origin{}
		}
	}
	return row.Sequence
}

// indexTail writes the chunks and indexes the tail. It folds the tallies too, unless
// rewriting them would cost more than the rows that it would spare a reader.
func (w *rootWriter) indexTail(rl *RootLedger) headUpdate {
	s, end := headUpdate{owner: rl, head: rl.head}, point{rows: w.history.frozen.spanOf(rl).end}
	after := s.head.indexed.sequence
	tallies, running := w.tallies[rl]
	if !running && end.rows-s.head.folded.rows >= s.head.tallies {
		tallies, after = w.history.storedTallies(rl.root)
		mustHold(after == s.head.folded.sequence, "a root's tallies and its head disagree")
	}
	w.fresh = w.fresh[:0]
	visit := func(row *Row) bool {
		if row.Sequence > s.head.indexed.sequence {
			w.fresh = append(w.fresh, entry{w.hasher.sum(row.Carrier, row.Key), row.Sequence})
		}
		return tallies == nil || running || tallies.add(row)
	}
	// A busy root was indexed by the last checkpoint too, and has no stored row to read back.
	stored := end.rows - w.history.frozen.spanOf(rl).rows
	if stored > s.head.indexed.rows || after < s.head.indexed.sequence {
		w.history.scanStored(rl.root, after, visit)
	}
	end.sequence = w.writeChunks(rl, visit)
	mustHold(uint64(len(w.fresh)) == end.rows-s.head.indexed.rows, "rows are missing from a root's tail")
	if tallies != nil {
		w.value = appendTallies(w.value[:0], tallies, end.sequence)
		w.out.Set(rootKey(talliesPrefix, rl.root), w.value)
		s.head.folded, s.head.tallies = end, uint64(tallies.len())
	}
	w.addToRuns(&s, w.freshSorter.sort(w.fresh, 0, 1<<fingerprintBits))
	s.head.indexed = end
	return s
}
