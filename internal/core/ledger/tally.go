package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
)

// maxNative bounds the table by ordinal, which a root with few tallies must pay for too.
const maxNative = 1 << 14

// tallySet adds rows up by carrier.
type tallySet struct {
	root    ident.Root
	tallies []Tally
	// Positions in tallies, from 1. Nearly every carrier is born under the root
	// that it uses, and is found by its ordinal alone.
	native []int32
	others map[ident.Carrier]int32
}

func newTallySet(root ident.Root, tallies []Tally) *tallySet {
	s := &tallySet{root: root, tallies: tallies}
	for i := range tallies {
		s.place(&tallies[i].Carrier, int32(i+1))
	}
	return s
}

// place records a carrier's position, and cuts it loose from any buffer.
func (s *tallySet) place(c *ident.Carrier, position int32) {
	if s.isNative(*c) {
		c.Birth = s.root
		s.native = append(s.native, make([]int32, max(0, int(c.Ordinal)+1-len(s.native)))...)
		s.native[c.Ordinal] = position
		return
	}
	if s.others == nil {
		s.others = map[ident.Carrier]int32{}
	}
	c.Birth = ident.Root(strings.Clone(string(c.Birth)))
	s.others[*c] = position
}

func (s *tallySet) isNative(c ident.Carrier) bool { return c.Ordinal < maxNative && c.Birth == s.root }

func (s *tallySet) of(c ident.Carrier) *Tally {
	var position int32
	if !s.isNative(c) {
		position = s.others[c]
	} else if int(c.Ordinal) < len(s.native) {
		position = s.native[c.Ordinal]
	}
	if position == 0 {
		position = int32(len(s.tallies) + 1)
		s.place(&c, position)
		s.tallies = append(s.tallies, Tally{Carrier: c})
	}
	return &s.tallies[position-1]
}

// add always returns true, so that it can be a scan's visitor.
func (s *tallySet) add(row *Row) bool {
	if !row.Outcome.Accepted() || row.Amends != 0 {
		return true
	}
	t := s.of(row.Carrier)
	switch row.Outcome {
	case ident.Committed:
		t.Committed++
	case ident.Unknown:
		t.Unknown++
	case ident.Abandoned:
		t.Abandoned++
	}
	certificate.Chain(&t.Digest, row.Sequence, row.Outcome, &row.PayloadDigest, row.AgentKey())
	return true
}

// sorted returns a copy, ascending by carrier key.
func (s *tallySet) sorted() []Tally {
	// Numbers sort several times faster than whole tallies.
	order := make([]uint64, len(s.tallies))
	for i := range s.tallies {
		order[i] = uint64(s.tallies[i].Carrier.Ordinal)<<32 | uint64(i)
	}
	slices.Sort(order)
	if len(s.others) > 0 {
		slices.SortStableFunc(order, func(a, b uint64) int {
			return cmp.Compare(s.tallies[uint32(a)].Carrier.Birth, s.tallies[uint32(b)].Carrier.Birth)
		})
	}
	sorted := make([]Tally, len(order))
	for i, position := range order {
		sorted[i] = s.tallies[uint32(position)]
	}
	return sorted
}
