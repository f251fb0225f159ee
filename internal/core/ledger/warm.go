package ledger

import (
	"bytes"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// WarmBatch is the most lookups that one call of Warm takes.
const WarmBatch = 32

// Lookup names a coming Find, in the book of the carrier's birth root.
type Lookup struct {
	Carrier ident.Carrier
	Key     []byte
}

// warmed is the lookups of the last Warm, with their fingerprints.
type warmed struct {
	// inputs has what each was hashed from, up to its end.
	inputs []byte
	ends   [WarmBatch + 1]int
	prints [WarmBatch]fingerprint
	// at is the one that was last asked for.
	at, count int
}

// fingerprint spares a lookup that was warmed a second and a third hash, if it comes about in its turn.
func (l *Ledger) fingerprint(carrier ident.Carrier, key []byte) fingerprint {
	w, input := &l.warmed, l.hasher.spell(carrier, key)
	for i := w.at; i < min(w.at+3, w.count); i++ {
		if bytes.Equal(input, w.inputs[w.ends[i]:w.ends[i+1]]) {
			w.at = i
			return w.prints[i]
		}
	}
	return l.hasher.hash(input)
}

// WarmBooks brings into the processor's cache what Book will read for each lookup. It changes no answer.
func (l *Ledger) WarmBooks(lookups []Lookup) {
	var books [WarmBatch]*Book
	l.locate(lookups, &books)
	var noise uint64
	for _, b := range books[:len(lookups)] {
		if b != nil {
			noise += uint64(b.root[0])
		}
	}
	l.noise += noise
}

// locate finds the book that each lookup probably has, or nil.
func (l *Ledger) locate(lookups []Lookup, books *[WarmBatch]*Book) {
	var hashes [WarmBatch]uint64
	for i := range lookups {
		hashes[i] = l.cache.hash(lookups[i].Carrier.Birth)
	}
	var noise uint64
	for i := range lookups {
		noise += l.cache.byHash.home(hashes[i]).key
	}
	for i := range lookups {
		books[i] = l.cache.byHash.get(hashes[i])
	}
	l.noise += noise
}

// Warm brings into the processor's cache what the lookups, and the Appends after
// them, will read, and into memory the books that they lack. It changes no answer.
//
// One lookup is a chain of reads that each wait for memory. Taking the same link
// of many chains at a time lets the waits overlap.
func (l *Ledger) Warm(lookups []Lookup) {
	w := &l.warmed
	w.inputs, w.at, w.count = w.inputs[:0], 0, len(lookups)
	for i := range lookups {
		w.inputs = appendInput(w.inputs, lookups[i].Carrier, lookups[i].Key)
		w.ends[i+1], w.prints[i] = len(w.inputs), l.hasher.hash(w.inputs[w.ends[i]:])
	}
	var books [WarmBatch]*Book
	l.locate(lookups, &books)
	var noise uint64
	var prints [WarmBatch]fingerprint
	n := 0
	for i := range lookups {
		noise += l.active.newest.of(w.prints[i]).home(uint64(w.prints[i])).key
		if l.frozen != nil {
			noise += l.frozen.newest.of(w.prints[i]).home(uint64(w.prints[i])).key
		}
		if books[n], prints[n] = books[i], w.prints[i]; books[n] != nil {
			n++
		}
	}
	for _, b := range books[:n] {
		noise += uint64(len(b.root)) + b.rows + b.head.tallies + b.spans[0].end + b.spans[1].rows
	}
	for i, b := range books[:n] {
		noise += b.warmOwn(prints[i])
	}
	l.noise += noise
	l.warmFilters(books[:n], prints[:n])
	if n < len(lookups) || slices.ContainsFunc(books[:n], func(b *Book) bool { return !b.loaded }) {
		l.loadAll(lookups)
	}
}

// loadAll reads the missing books together. After a restart every book is missing,
// and one after another from a cold disk they would take many seconds.
func (l *Ledger) loadAll(lookups []Lookup) {
	var missing []ident.Root
	for _, lookup := range lookups {
		root := lookup.Carrier.Birth
		if b := l.cache.find(root); (b == nil || !b.loaded) && !slices.Contains(missing, root) {
			missing = append(missing, root)
		}
	}
	openings := make([]opening, len(missing))
	l.state.Overlap(len(missing), func(i int) { openings[i] = l.readOpening(missing[i]) })
	for i, root := range missing {
		l.Book(root).open(openings[i])
	}
}

// warmOwn reads the root's name, its tail and its runs.
func (b *Book) warmOwn(f fingerprint) (noise uint64) {
	noise = uint64(b.root[0])
	if slots := b.tail.slots; len(slots) > 0 {
		noise += uint64(slots[f.tag()&uint32(len(slots)-1)])
	}
	for i := range b.head.runs {
		noise += b.head.runs[i].entries + uint64(len(b.head.runs[i].filters))
	}
	return noise
}

// probe is one lookup's page of one run.
type probe struct {
	book  *Book
	run   *run
	page  uint64
	value fingerprint
}

func (l *Ledger) warmFilters(books []*Book, prints []fingerprint) {
	probes := make([]probe, 0, 4*WarmBatch)
	for i, b := range books {
		for j := range min(len(b.head.runs), cap(probes)-len(probes)) {
			r := &b.head.runs[j]
			probes = append(probes, probe{b, r, r.pageOf(prints[i]), prints[i]})
		}
	}
	var noise uint64
	for _, p := range probes {
		noise += uint64(len(p.run.filters[p.page]))
	}
	var missing []probe
	for _, p := range probes {
		if known := p.run.filters[p.page]; known != nil {
			block, _ := known.locate(p.value)
			noise += block[0]
		} else if p.run.finished() && l.cache.hasRoomForFilters() {
			missing = append(missing, p)
		}
	}
	l.noise += noise
	if len(missing) > 1 {
		l.loadFilters(missing)
	}
}

// loadFilters reads pages together. After a start no page has a filter, and a long history has 200,000 pages.
func (l *Ledger) loadFilters(missing []probe) {
	filters := make([]filter, len(missing))
	l.state.Overlap(len(missing), func(i int) {
		filters[i] = newFilter(missing[i].run.readPage(l.state, missing[i].page, nil))
	})
	for i, p := range missing {
		if p.run.filters[p.page] == nil && l.cache.makeRoom(p.book, nil, filters[i].size()) {
			p.book.keepFilter(p.run, p.page, filters[i])
		}
	}
}
