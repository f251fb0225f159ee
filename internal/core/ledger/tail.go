package ledger

// tailSet holds the low bits of the fingerprints of a root's tail. It is an
// open-addressed table, so a lookup reads one cache line however long the tail is.
type tailSet struct {
	slots []uint32
	// rows counts those added, also the ones whose bits were there already.
	rows uint32
}

// mark is never 0, which is a free slot.
func (f fingerprint) mark() uint32 { return max(uint32(f), 1) }

func (s *tailSet) position(mark uint32) *uint32 {
	for mask, i := uint32(len(s.slots)-1), mark; ; i++ {
		if at := &s.slots[i&mask]; *at == mark || *at == 0 {
			return at
		}
	}
}

func (s *tailSet) mayHave(f fingerprint) bool { return s.rows > 0 && *s.position(f.mark()) != 0 }

// add reports whether the table has grown.
func (s *tailSet) add(f fingerprint) (grown bool) {
	s.rows++
	if grown = 4*int(s.rows) > 3*len(s.slots); grown {
		full := s.slots
		s.slots = make([]uint32, max(8, 2*len(full)))
		for _, mark := range full {
			if mark != 0 {
				*s.position(mark) = mark
			}
		}
	}
	*s.position(f.mark()) = f.mark()
	return grown
}
