package ledger

import (
	"crypto/sha256"
	"hash"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
)

// maxNative bounds the table by ordinal, which a root with few tallies must pay for too.
const maxNative = 1 << 14

// tallySet adds up one root's rows, which must come in order.
type tallySet struct {
	root ident.Root
	// lastChained is the last sequence of the partition's rows from version 1.
	lastChained *uint64
	chains      map[ident.Carrier]Chain

	tallies []certificate.Tally
	// Positions in tallies, from 1. Nearly every carrier is born under the root
	// that it uses, and is found by its ordinal alone.
	native []int32
	others map[ident.Carrier]int32
	// digest runs over all the rows in tallies, so a row costs only the blocks that it fills.
	digest hash.Hash
	buffer []byte

	grounds    []Ground
	amendments []Amendment
}

func newTallySet(root ident.Root, lastChained *uint64) *tallySet {
	return &tallySet{root: root, lastChained: lastChained, digest: sha256.New()}
}

// len is the number of items that the set stores.
func (s *tallySet) len() int {
	return len(s.chains) + len(s.tallies) + len(s.grounds) + len(s.amendments)
}

// snapshot returns a copy that later rows do not change, and that takes none itself.
func (s *tallySet) snapshot() *tallySet {
	digest, err := s.digest.(hash.Cloner).Clone()
	if err != nil {
		panic(err) // SHA-256 can always be cloned.
	}
	return &tallySet{
		root: s.root, chains: maps.Clone(s.chains),
		tallies: slices.Clone(s.tallies), native: slices.Clone(s.native), others: maps.Clone(s.others), digest: digest,
		grounds: slices.Clone(s.grounds), amendments: slices.Clip(s.amendments),
	}
}

// detach cuts a carrier loose from any buffer.
func (s *tallySet) detach(c ident.Carrier) ident.Carrier {
	if c.Birth == s.root {
		return ident.Carrier{Birth: s.root, Ordinal: c.Ordinal}
	}
	return ident.Carrier{Birth: ident.Root(strings.Clone(string(c.Birth))), Ordinal: c.Ordinal}
}

// of returns a carrier's tally, which it adds if there is none.
func (s *tallySet) of(c ident.Carrier) *certificate.Tally {
	native := c.Ordinal < maxNative && c.Birth == s.root
	var position int32
	if !native {
		position = s.others[c]
	} else if int(c.Ordinal) < len(s.native) {
		position = s.native[c.Ordinal]
	}
	if position != 0 {
		return &s.tallies[position-1]
	}
	c = s.detach(c)
	s.tallies = append(s.tallies, certificate.Tally{Carrier: c})
	position = int32(len(s.tallies))
	switch {
	case native:
		s.native = append(s.native, make([]int32, max(0, int(c.Ordinal)+1-len(s.native)))...)
		s.native[c.Ordinal] = position
	case s.others == nil:
		s.others = map[ident.Carrier]int32{c: position}
	default:
		s.others[c] = position
	}
	return &s.tallies[position-1]
}

// add always returns true, so that it can be a scan's visitor.
func (s *tallySet) add(row *Row) bool {
	switch {
	case row.Sequence <= *s.lastChained:
		s.addChained(row)
	case row.Amends != 0:
		s.amendments = append(s.amendments, Amendment{
			Sequence: row.Amends, Attempt: row.Attempt, Carrier: s.detach(row.Carrier), Outcome: row.Outcome,
			AmendedBy: string(row.SettledBy), Note: string(row.Note), TimeMs: row.TimeMs,
		})
	default:
		s.addCounted(row)
		s.addGround(row)
	}
	return true
}

func (s *tallySet) addChained(row *Row) {
	if !row.Outcome.Accepted() {
		return
	}
	chain, known := s.chains[row.Carrier]
	if !known {
		chain.Carrier = s.detach(row.Carrier)
	}
	*chain.Of(row.Outcome)++
	certificate.Chain(&chain.Digest, row.Sequence, row.Outcome, &row.PayloadDigest, row.Key)
	s.putChain(chain)
}

func (s *tallySet) putChain(chain Chain) {
	if s.chains == nil {
		s.chains = map[ident.Carrier]Chain{}
	}
	s.chains[chain.Carrier] = chain
}

func (s *tallySet) addCounted(row *Row) {
	if !row.Exported() {
		return
	}
	*s.of(row.Carrier).Of(row.Outcome)++
	hashed := certificate.HashedRow{
		PayloadDigest: &row.PayloadDigest, Key: row.AgentKey(), Sequence: row.Sequence, TimeMs: row.TimeMs,
		Outcome: row.Outcome, Carrier: row.Carrier, Result: row.ExportedResult(), Attempt: row.Attempt,
		Operation: row.Operation, ExternalRef: row.ExternalRef,
		Declaration: row.Declaration, SettledBy: row.SettledBy, Note: row.Note,
	}
	s.buffer = hashed.Append(s.buffer[:0], s.root)
	s.digest.Write(s.buffer)
}

func (s *tallySet) addGround(row *Row) {
	personal := len(row.SettledBy) > 0
	if !personal && len(row.Declaration) == 0 {
		return
	}
	notes := 0
	var withoutNote *Ground
	for i := range s.grounds {
		g := &s.grounds[i]
		if g.HasNote() {
			notes++
		}
		sameWord := g.Declaration == string(row.Declaration) && g.SettledBy == string(row.SettledBy)
		switch {
		case g.Outcome != row.Outcome || !sameWord:
		case !g.HasNote():
			withoutNote = g
		case g.Carrier == row.Carrier && g.Note == string(row.Note):
			g.Count++
			return
		}
	}
	if withoutNote != nil {
		withoutNote.Count++
		return
	}
	g := Ground{Outcome: row.Outcome, Declaration: string(row.Declaration), SettledBy: string(row.SettledBy), Count: 1}
	if personal && notes < maxPersonalGrounds {
		g.Carrier, g.Note = s.detach(row.Carrier), string(row.Note)
	}
	s.grounds = append(s.grounds, g)
}

// summary shares nothing that later rows change.
func (s *tallySet) summary() Summary {
	out := Summary{
		Grounds: slices.Clone(s.grounds), Amendments: slices.Clone(s.amendments),
	}
	if len(s.chains) > 0 {
		out.Chains = slices.SortedFunc(maps.Values(s.chains), func(a, b Chain) int {
			return byCarrier(a.Tally, b.Tally)
		})
	}
	if len(s.tallies) == 0 {
		return out
	}
	out.Digest, out.Tallies = s.digest.Sum(nil), make([]certificate.Tally, 0, len(s.tallies))
	for _, position := range s.native {
		if position != 0 {
			out.Tallies = append(out.Tallies, s.tallies[position-1])
		}
	}
	if len(s.others) > 0 {
		for _, position := range s.others {
			out.Tallies = append(out.Tallies, s.tallies[position-1])
		}
		slices.SortFunc(out.Tallies, byCarrier)
	}
	return out
}

func byCarrier(a, b certificate.Tally) int {
	return a.Carrier.Compare(b.Carrier)
}
