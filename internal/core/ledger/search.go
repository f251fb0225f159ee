package ledger

import (
	"bytes"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// Find visits the rows with exactly this carrier and key until visit returns
// false. The order may differ between replicas. A row is valid only during its
// visit, which must not call the ledger.
func (rl *RootLedger) Find(carrier ident.Carrier, key []byte, visit func(*Row) bool) {
	l := rl.ledger
	q := query{carrier: carrier, key: key, fingerprint: l.fingerprint(carrier, key)}
	if l.active.newest == nil {
		l.active.makeFindable()
	}
	if !l.active.find(rl, &q, visit) || !l.frozen.find(rl, &q, visit) {
		return
	}
	for _, s := range slices.Backward(l.finished) {
		if s.root == rl.name() && s.carrier == carrier && bytes.Equal(s.key, key) {
			// Rows that were stored after the search may have the key too.
			if !s.visitFound(visit) || s.stored.stored == l.stored {
				return
			}
			break
		}
	}
	switch s := rl.planSearch(&q); {
	case s == nil:
	case l.withoutReads:
		l.needed = append(l.needed, s)
	default:
		s.Run()
		l.Learn(s)
		s.visitFound(visit)
	}
}

// WithoutReads runs lookups, during which Find never reads the store: it goes by the searches that have been run.
// If those are not enough, it returns the ones that it lacks, and what Find has shown may be incomplete.
func (l *Ledger) WithoutReads(finished []*Search, lookups func()) (needed []*Search) {
	l.withoutReads, l.finished = true, finished
	lookups()
	needed = l.needed
	l.withoutReads, l.finished, l.needed = false, nil, nil
	return needed
}

// query is what one call of Find looks for.
type query struct {
	carrier     ident.Carrier
	key         []byte
	fingerprint fingerprint
}

func (q *query) matches(row *Row) bool {
	return row.Carrier == q.carrier && bytes.Equal(row.Key, q.key)
}

// Search is the part of a Find that reads the store. Like Rows, it may run on another goroutine.
type Search struct {
	query
	root   ident.Root
	stored history
	// fresh hashes the tail of a root that is not in memory. Otherwise it is nil.
	fresh *hasher
	// inTail says that the rows after the sequence indexed may have the key.
	inTail  bool
	indexed uint64
	pages   []searchedPage
	// The store may lack the rows up to moved.
	moved uint64

	// These are what Run found.
	found  []Row
	loaded rootState
}

// searchedPage is the page of a run that may have the key.
type searchedPage struct {
	// run has no filters, since those belong to the ledger's goroutine.
	run    run
	number uint64
	// filtered says that the page's filter is in memory, and readGroup that there is room for those around it.
	filtered, readGroup bool
	filters             filterRange
}

// planSearch returns nil if memory shows that the store has no such row, as it nearly always does.
func (rl *RootLedger) planSearch(q *query) *Search {
	l := rl.ledger
	rl.loadIfNew()
	h := rl.indexed()
	inTail := rl.tail.Load().Has(q.fingerprint.tag()) && rl.storedAfter(h.indexed)
	pages := candidatePages(h.runs, q, l.cache.hasRoomForFilters())
	if rl.loaded && !inTail && pages == nil {
		return nil
	}
	s := &Search{
		query: query{ident.Carrier{Birth: cloneRoot(q.carrier.Birth), Ordinal: q.carrier.Ordinal},
			bytes.Clone(q.key), q.fingerprint},
		root: cloneRoot(rl.name()), stored: l.storedHistory(),
		inTail: inTail, indexed: h.indexed.sequence, pages: pages, moved: rl.movedThrough(),
	}
	if !rl.loaded {
		s.fresh = new(newHasher(l.meta.hashKey, l.tuning.hashMask))
	}
	return s
}

func candidatePages(runs []run, q *query, roomForFilters bool) (pages []searchedPage) {
	f, stamp := q.fingerprint, uint64(0)
	if n := len(runs); n > 0 && runs[n-1].newestStamp != 0 {
		stamp = uint64(StampOf(q.key))
	}
	for i := range runs {
		r := &runs[i]
		if r.newestStamp != 0 && (stamp == 0 || stamp > r.newestStamp) {
			continue
		}
		number := r.pageOf(f)
		if known := r.filters[number]; r.finished() && (known == nil || known.mayHave(f)) {
			pages = append(pages, searchedPage{
				run: run{id: r.id, entries: r.entries, after: r.after}, number: number,
				filtered: known != nil, readGroup: known == nil && roomForFilters,
			})
		}
	}
	return pages
}

// Run reads the store. Call it once.
func (s *Search) Run() {
	if s.fresh != nil {
		s.loaded = s.stored.readRootState(s.root, s.fresh, s.consider)
		s.pages, s.moved = candidatePages(s.loaded.head.runs, &s.query, false), s.loaded.head.moved
	} else if s.inTail {
		s.stored.scanStored(s.root, s.indexed, s.consider)
	}
	for i := range s.pages {
		s.searchPage(&s.pages[i])
	}
}

func (s *Search) searchPage(p *searchedPage) {
	if p.readGroup {
		p.filters = p.run.readFilters(s.stored.state, p.number)
		if !p.filters.filters[p.number-p.filters.first].mayHave(s.fingerprint) {
			return
		}
	}
	page := p.run.storedPage(s.stored.state, p.number)
	if !p.filtered && !p.readGroup {
		p.filters = filterRange{p.number, []filter{newFilter(decodePage(nil, page, p.run.after))}}
	}
	for e := range pageEntries(page, p.run.after) {
		switch {
		case e.fingerprint > s.fingerprint:
			return
		case e.fingerprint < s.fingerprint:
		case e.sequence <= s.moved:
			s.found = append(s.found, Row{Sequence: e.sequence})
		default:
			s.stored.visitStored(s.root, e.sequence, s.consider)
		}
	}
}

func (s *Search) consider(row *Row) bool {
	if s.matches(row) {
		s.found = append(s.found, row.Clone())
	}
	return true
}

func (s *Search) visitFound(visit func(*Row) bool) bool {
	for i := range s.found {
		if !visit(&s.found[i]) {
			return false
		}
	}
	return true
}

// Learn keeps in memory what a search has read of its root's index, so that the next lookup needs no search.
func (l *Ledger) Learn(s *Search) {
	rl := l.Root(s.root)
	if s.fresh != nil && !rl.loaded && s.stored.checkpoints == l.checkpoints {
		rl.open(s.loaded)
	}
	for _, p := range s.pages {
		if at := slices.IndexFunc(rl.indexed().runs, func(r run) bool { return r.id == p.run.id }); at >= 0 {
			rl.keepFilters(at, p.filters)
		}
	}
}
