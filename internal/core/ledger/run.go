package ledger

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/rootfence/rootfence/internal/replica/store"
)

// head is a root's index and the state of its tallies. It is stored with the
// root's first rows, and again whenever its tail is indexed.
type head struct {
	// The runs index the rows up to indexed, and the stored tallies sum those up to folded.
	indexed, folded point
	tallies         uint64
	// runs has two lists: first the runs of any rows, and then those of timely rows alone. Each list is oldest first,
	// and each finished run in it is about twice the size of the next, or more.
	runs []run
	// moved is the sequence of the last Move, and dropped counts the entries of the runs that have gone with the rows.
	moved, dropped uint64
}

// firstTimely returns where the second list begins.
func (h *head) firstTimely() int {
	return sort.Search(len(h.runs), func(i int) bool { return h.runs[i].newestStamp != 0 })
}

// point is a position in a root's history.
type point struct{ rows, sequence uint64 }

// run indexes consecutive rows of one root. Its entries are sorted, and split
// into pages by equal ranges of fingerprints, so it needs no table of contents.
type run struct {
	id, entries uint64
	// after is below the sequence of every entry, and last is below none.
	after, last uint64
	// newestStamp is set in a run of timely rows.
	newestStamp uint64
	// A large merge takes several checkpoints. Until it ends, inputs counts the runs
	// just before this one that it will replace, and lookups use those.
	inputs, writtenPages uint64
	// filters has one for each page, or nil. Only the ledger's goroutine touches its elements.
	filters []filter
}

// entry says that a row has a fingerprint.
type entry struct {
	fingerprint fingerprint
	sequence    uint64
}

// entriesPerPage is the mean size of a page. It is part of the format.
const entriesPerPage = 512

func (h *head) makeFilterSlots() {
	for i := range h.runs {
		if r := &h.runs[i]; r.filters == nil {
			r.filters = make([]filter, r.pages())
		}
	}
}

func (r *run) finished() bool { return r.inputs == 0 }

func (r *run) pages() uint64 { return r.entries/entriesPerPage + 1 }

func (r *run) pageOf(f fingerprint) uint64 {
	page, _ := bits.Mul64(uint64(f)<<(64-fingerprintBits), r.pages())
	return page
}

// pageStart returns the least fingerprint of a page, which may be the one past the last.
func (r *run) pageStart(page uint64) fingerprint {
	hi, lo := bits.Mul64(page, 1<<fingerprintBits)
	start, remainder := bits.Div64(hi, lo, r.pages())
	return fingerprint(start + min(remainder, 1))
}

func (r *run) storedPage(state store.Reader, page uint64) []byte {
	value, found := state.Get(pageKey(r.id, page))
	mustHold(found, "a page of the index is missing")
	return value
}

// readPage appends a page's entries to a buffer.
func (r *run) readPage(state store.Reader, page uint64, buffer []entry) []entry {
	return decodePage(buffer, r.storedPage(state, page), r.after)
}

// cursor hands out entries in order, from a run or, if that is nil, from memory.
type cursor struct {
	run          *run
	nextPage     uint64
	buffer, rest []entry
}

// take appends the entries in [from, to). Successive ranges must ascend.
func (c *cursor) take(state store.Reader, from, to fingerprint, out []entry) []entry {
	for {
		for ; len(c.rest) > 0; c.rest = c.rest[1:] {
			if e := c.rest[0]; e.fingerprint >= to {
				return out
			} else if e.fingerprint >= from {
				out = append(out, e)
			}
		}
		if c.run == nil || c.run.pageStart(c.nextPage) >= to {
			return out
		}
		c.nextPage = max(c.nextPage, c.run.pageOf(from))
		c.buffer = c.run.readPage(state, c.nextPage, c.buffer[:0])
		c.rest = c.buffer
		c.nextPage++
	}
}

// sorter keeps its buffers between sorts.
type sorter struct {
	counts []uint32
	sorted []entry
}

// sort returns the entries, which lie in [from, to), ordered by fingerprint and
// otherwise as they came. It takes linear time, because fingerprints are uniform.
// The result is valid until the next sort.
func (s *sorter) sort(entries []entry, from, to fingerprint) []entry {
	shift := max(0, bits.Len64(uint64(to-from))-bits.Len(uint(len(entries)))-1)
	s.counts = append(s.counts[:0], make([]uint32, (to-from)>>shift+2)...)
	for _, e := range entries {
		s.counts[(e.fingerprint-from)>>shift+1]++
	}
	for i := 1; i < len(s.counts); i++ {
		s.counts[i] += s.counts[i-1]
	}
	s.sorted = slices.Grow(s.sorted[:0], len(entries))[:len(entries)]
	for _, e := range entries {
		next := &s.counts[(e.fingerprint-from)>>shift]
		s.sorted[*next] = e
		*next++
	}
	for i, e := range s.sorted {
		for ; i > 0 && s.sorted[i-1].fingerprint > e.fingerprint; i-- {
			s.sorted[i] = s.sorted[i-1]
		}
		s.sorted[i] = e
	}
	return s.sorted
}
