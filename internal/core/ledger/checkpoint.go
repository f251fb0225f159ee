package ledger

import (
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
	// tallies are the running ones of the hottest books, as they stood, which spares hashing their rows again.
	tallies map[*Book]*tallySet
	// unlisted has the roots that left memory before their rows in this generation, if any, were appended.
	unlisted []ident.Root

	// Write leaves these for Done.
	after     meta
	directory directorySizes
	seals     []seal
	spare     *splitSlots
}

// seal is a book's new head, with the filters of the pages just written.
type seal struct {
	book    *Book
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
	tallies := map[*Book]*tallySet{}
	for _, b := range l.frozen.hot {
		if rowsPerCopy*uint64(b.running.len()) <= l.frozen.spanOf(b).rows {
			tallies[b] = b.running.snapshot()
		}
	}
	unlisted := l.cache.unlisted
	l.cache.unlisted = nil
	return &checkpoint{
		unlisted: unlisted, directory: l.directory,
		ledger: l, tallies: tallies, tuning: l.tuning, before: l.meta, rows: l.rows,
		history: history{state: l.state, stored: l.stored, lastChained: l.lastChained, frozen: l.frozen},
	}
}

// Write implements store.Checkpoint.
func (c *checkpoint) Write(w store.Writer) {
	c.after, c.seals = c.before, nil
	if c.rows == c.before.rows && len(c.before.replaced)+len(c.unlisted) == 0 {
		return
	}
	for _, r := range c.before.replaced {
		for page := range r.pages() {
			w.Delete(pageKey(r.id, page))
		}
	}
	c.after.rows, c.after.lastChained, c.after.replaced = c.rows, c.history.lastChained, nil
	writer := bookWriter{checkpoint: c, out: w, hasher: newHasher(c.before.hashKey, c.tuning.hashMask)}
	writer.changes.hasher = newHasher(c.before.hashKey, c.tuning.hashMask)
	for _, root := range c.unlisted {
		writer.changes.remove(root)
	}
	writer.addTag = writer.appendTag
	writer.places = c.history.frozen.byBook()
	for _, b := range c.history.frozen.books {
		writer.write(b)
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
	for i := range c.seals {
		c.seals[i].install()
	}
	l.cache.afterCheckpoint()
}

func (s *seal) install() {
	b := s.book
	l := b.ledger
	b.head, b.tail, b.nextTail = s.head, b.nextTail, tailSet{}
	b.head.makeFilterSlots()
	l.cache.reweighIndex(b)
	for i := range b.head.runs {
		r := &b.head.runs[i]
		for _, f := range s.filters {
			if f.run == r.id && l.cache.makeRoom(b, b.head.runs[:i], f.filter.size()) {
				b.keepFilter(r, f.page, f.filter)
			}
		}
	}
}

// bookWriter writes one book after another, and keeps its buffers between them.
type bookWriter struct {
	*checkpoint
	out    store.Writer
	hasher hasher
	// places has the rows of all the books in turn, and written counts those done.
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

func (w *bookWriter) write(b *Book) {
	if b.sealedBy(w.history.frozen, &w.tuning) {
		w.seals = append(w.seals, w.seal(b))
		w.changes.replace(b.root, w.writeHead(b.root, &w.seals[len(w.seals)-1].head), nil)
		return
	}
	s := w.history.frozen.spanOf(b)
	stored := s.end - s.rows
	w.tags = w.tags[:0]
	if !s.listed && stored > b.head.sealed.rows {
		w.history.scanStored(b.root, b.head.sealed.sequence, w.addTag)
	}
	w.writeChunks(b, w.addTag)
	switch {
	case s.listed:
		w.changes.extend(b.root, stored-b.head.sealed.rows, w.tags)
	case stored == 0: // Even a root with no runs gets a head, so that one filtered read shows a root to be new.
		w.changes.replace(b.root, w.writeHead(b.root, &b.head), w.tags)
	default:
		w.changes.replace(b.root, appendHead(w.value[:0], &b.head), w.tags)
	}
}

// writeHead returns the head's bytes, which are valid until the next write.
func (w *bookWriter) writeHead(root ident.Root, h *head) []byte {
	w.key, w.value = append(append(w.key[:0], headPrefix), root...), appendHead(w.value[:0], h)
	w.out.Set(w.key, w.value)
	return w.value
}

func (w *bookWriter) appendTag(row *Row) bool {
	w.tags = appendTag(w.tags, w.hasher.sum(row.Carrier, row.Key))
	return true
}

// writeChunks shows each row to visit, and returns the last sequence.
func (w *bookWriter) writeChunks(b *Book, visit func(*Row) bool) uint64 {
	const prefetchRows = 32
	g, row := w.history.frozen, &w.row
	var previous origin
	w.value = w.value[:0]
	for left := g.spanOf(b).rows; left > 0; left-- {
		if w.written%prefetchRows == 0 {
			w.noise += g.prefetch(w.places[w.written:min(w.written+prefetchRows, len(w.places))])
		}
		g.read(w.places[w.written], b, row)
		w.written++
		visit(row)
		w.value, previous = appendRow(w.value, b.root, row, previous), originOf(row)
		if left == 1 || len(w.value) >= w.tuning.chunkBytes {
			w.key = appendChunkKey(w.key[:0], b.root, row.Sequence)
			w.out.Set(w.key, w.value)
			w.value, previous = w.value[:0], origin{}
		}
	}
	return row.Sequence
}

// seal writes the chunks and indexes the tail. It folds the tallies too, unless
// rewriting them would cost more than the rows that it would spare a reader.
func (w *bookWriter) seal(b *Book) seal {
	s, end := seal{book: b, head: b.head}, mark{rows: w.history.frozen.spanOf(b).end}
	after := s.head.sealed.sequence
	tallies, running := w.tallies[b]
	if !running && end.rows-s.head.folded.rows >= s.head.tallies {
		tallies, after = w.history.storedTallies(b.root)
		mustHold(after == s.head.folded.sequence, "a root's tallies and its head disagree")
	}
	w.fresh = w.fresh[:0]
	visit := func(row *Row) bool {
		if row.Sequence > s.head.sealed.sequence {
			w.fresh = append(w.fresh, entry{w.hasher.sum(row.Carrier, row.Key), row.Sequence})
		}
		return tallies == nil || running || tallies.add(row)
	}
	// A busy root was sealed by the last checkpoint too, and has no stored row to read back.
	stored := end.rows - w.history.frozen.spanOf(b).rows
	if stored > s.head.sealed.rows || after < s.head.sealed.sequence {
		w.history.scanStored(b.root, after, visit)
	}
	end.sequence = w.writeChunks(b, visit)
	mustHold(uint64(len(w.fresh)) == end.rows-s.head.sealed.rows, "rows are missing from a root's tail")
	if tallies != nil {
		w.value = appendTallies(w.value[:0], tallies, end.sequence)
		w.out.Set(rootKey(talliesPrefix, b.root), w.value)
		s.head.folded, s.head.tallies = end, uint64(tallies.len())
	}
	w.index(&s, w.freshSorter.sort(w.fresh, 0, 1<<fingerprintBits))
	s.head.sealed = end
	return s
}
