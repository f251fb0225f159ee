package ledger

import "math/bits"

// tailSet holds the low bits of the fingerprints of a root's tail. It is an
// open-addressed table, so a lookup reads one cache line however long the tail is.
type tailSet struct {
	slots []uint32
	// rows counts those added, also the ones whose bits were there already.
	rows uint32
}

// newTailSet has room for that many rows.
func newTailSet(rows int) tailSet {
	if rows == 0 {
		return tailSet{}
	}
	return tailSet{slots: make([]uint32, max(8, 1<<bits.Len(uint(4*rows-1)/3)))}
}

// tag is the low bits, but never 0, which is a free slot.
func (f fingerprint) tag() uint32 { return max(uint32(f), 1) }

func (s *tailSet) position(tag uint32) *uint32 {
	for mask, i := uint32(len(s.slots)-1), tag; ; i++ {
		if at := &s.slots[i&mask]; *at == tag || *at == 0 {
			return at
		}
	}
}

func (s *tailSet) mayHave(f fingerprint) bool { return s.rows > 0 && *s.position(f.tag()) != 0 }

// tags returns one tag for each row, as the directory stores them. The last stands in for those that are repeats.
func (s *tailSet) tags() []byte {
	size := tagBytes * int(s.rows)
	tags := make([]byte, 0, size)
	for _, tag := range s.slots {
		if tag != 0 {
			tags = appendTag(tags, fingerprint(tag))
		}
	}
	for len(tags) < size {
		tags = append(tags, tags[len(tags)-tagBytes:]...)
	}
	return tags
}

// add reports whether the table has grown.
func (s *tailSet) add(f fingerprint) (grown bool) {
	s.rows++
	grown = 4*int(s.rows) > 3*len(s.slots)
	if grown {
		full := s.slots
		s.slots = make([]uint32, max(8, 2*len(full)))
		for _, tag := range full {
			if tag != 0 {
				*s.position(tag) = tag
			}
		}
	}
	*s.position(f.tag()) = f.tag()
	return grown
}
