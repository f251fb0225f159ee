package ledger

import (
	"encoding/binary"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// pagesPerGroup is how many pages' filters are stored in one record. It is part of the format.
//
// After a start no page has a filter in memory, and a long history has 200,000 pages. Building each
// filter from its page took a quarter of a minute. Runs from format 1 have no such records.
const pagesPerGroup = 16

func appendFilter(b []byte, f filter) []byte {
	b = binary.AppendUvarint(b, uint64(len(f)))
	for i := range f {
		for _, word := range f[i] {
			b = binary.LittleEndian.AppendUint64(b, word)
		}
	}
	return b
}

func decodeFilters(value []byte) (filters []filter) {
	for r := (codec.Reader{Rest: value}); len(r.Rest) > 0; {
		blocks := r.Uvarint()
		mustHold(blocks > 0 && blocks <= uint64(len(r.Rest)/filterBlockBytes), "a filter is malformed")
		f, words := make(filter, blocks), r.Fixed(blocks*filterBlockBytes)
		for i := range f {
			for j := range f[i] {
				f[i][j], words = binary.LittleEndian.Uint64(words), words[8:]
			}
		}
		filters = append(filters, f)
	}
	return filters
}

// filterRange is the filters of consecutive pages of a run.
type filterRange struct {
	first   uint64
	filters []filter
}

// readFilters returns a page's filter, with those of its group if they are stored.
func (r *run) readFilters(state store.Reader, page uint64) filterRange {
	value, found := state.Get(filtersKey(r.id, page/pagesPerGroup))
	if !found {
		return filterRange{page, []filter{newFilter(r.readPage(state, page, nil))}}
	}
	group := filterRange{page - page%pagesPerGroup, decodeFilters(value)}
	mustHold(uint64(len(group.filters)) == min(pagesPerGroup, r.pages()-group.first), "a filter is missing")
	return group
}

// keepFilters keeps those of a run that are new and fit, if need be at the cost of older runs.
func (rl *RootLedger) keepFilters(at int, read filterRange) {
	r := &rl.index.runs[at]
	for i, f := range read.filters {
		page := read.first + uint64(i)
		if r.filters[page] == nil && rl.ledger.cache.makeRoom(rl, rl.index.runs[:at], f.size()) {
			rl.keepFilter(r, page, f)
		}
	}
}
