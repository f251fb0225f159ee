package ledger

import (
	"encoding/binary"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// An index in the archive is a root's runs merged into one, so making it needs neither a sort nor much memory.
// Its pages have equal ranges of fingerprints. Each is a sequence, and then a run's page that counts from there.

// pagedAs returns a run that splits fingerprints into that many pages.
func pagedAs(pages int) *run { return &run{entries: uint64(pages-1) * entriesPerPage} }

// HashKey returns the key of this replica's fingerprints. Another replica may have another.
func (l *Ledger) HashKey() []byte {
	key := l.meta.hashKey
	return key[:]
}

// storedHead reads the store only for a root that was not in memory, whose head no checkpoint is changing.
func (r *Rows) storedHead() *head {
	if r.index != nil {
		return &r.index.head
	}
	if value, found := r.stored.state.Get(rootKey(headPrefix, r.root)); found {
		return new(decodeHead(value))
	}
	return &head{}
}

// IndexPlan describes an index of the rows with a sequence in (After, Through].
type IndexPlan struct {
	After, Through uint64
	Pages          int
}

// IndexPages makes the pages from the first on, until visit returns false. It also tells visit how many entries a
// page has, and how many were read for it.
func (r *Rows) IndexPages(plan IndexPlan, first int, visit func(page []byte, entries, read int) bool) {
	cursors, paged := r.cursors(plan), pagedAs(plan.Pages)
	var pageSorter sorter
	var all []entry
	for number := first; number < plan.Pages; number++ {
		from, to := paged.pageStart(uint64(number)), paged.pageStart(uint64(number+1))
		all = all[:0]
		for i := range cursors {
			all = cursors[i].take(r.stored.state, from, to, all)
		}
		page, least := all[:0], plan.Through
		for _, e := range all {
			if plan.After < e.sequence && e.sequence <= plan.Through {
				page, least = append(page, e), min(least, e.sequence)
			}
		}
		encoded := appendPage(binary.AppendUvarint(nil, least), pageSorter.sort(page, from, to), least)
		if !visit(encoded, len(page), len(all)) {
			return
		}
	}
}

// cursors returns one for each run that the plan needs, and one for the rows that no run has yet.
func (r *Rows) cursors(plan IndexPlan) (cursors []cursor) {
	h, hasher := r.storedHead(), r.hasher
	for i := range h.runs {
		if run := &h.runs[i]; run.finished() && run.last > plan.After && run.after < plan.Through {
			cursors = append(cursors, cursor{run: run})
		}
	}
	var rest []entry
	r.Scan(h.indexed.sequence, func(row *Row) bool {
		rest = append(rest, entry{hasher.sum(row.Carrier, row.Key), row.Sequence})
		return row.Sequence < plan.Through
	})
	return append(cursors, cursor{rest: new(sorter).sort(rest, 0, 1<<fingerprintBits)})
}

// IndexQuery says where an index may have a key.
type IndexQuery struct {
	Page        int
	fingerprint fingerprint
}

// QueryIndex takes the HashKey of the replica that made the index.
func (l *Ledger) QueryIndex(hashKey []byte, pages int, carrier ident.Carrier, key []byte) IndexQuery {
	hasher := newHasher([16]byte(hashKey), l.tuning.hashMask)
	f := hasher.sum(carrier, key)
	return IndexQuery{int(pagedAs(pages).pageOf(f)), f}
}

// Sequences returns those of the rows that may have the key. The page must have matched its digest.
func (q IndexQuery) Sequences(page []byte) (sequences []uint64) {
	in := codec.Reader{Rest: page}
	least := in.Uvarint()
	for e := range pageEntries(in.Rest, least) {
		if e.fingerprint > q.fingerprint {
			break
		} else if e.fingerprint == q.fingerprint {
			sequences = append(sequences, e.sequence)
		}
	}
	return sequences
}
