package ledger

import (
	"encoding"
	"encoding/binary"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// A record of tallies from format 1 is the last sequence that it sums, which is never 0, and then chains.
// Later ones open with a 0, and have lists of chains, tallies, grounds and amendments, and the state of the
// digest. Package hash promises that later versions of Go will read that state.

func appendTallies(b []byte, s *tallySet, through uint64) []byte {
	all := s.summary()
	b = codec.AppendNumbers(b, 0, through, uint64(len(all.Chains)))
	for i := range all.Chains {
		c := &all.Chains[i]
		b = codec.AppendNumbers(appendCarrier(b, s.root, c.Carrier), c.Committed, c.Unknown, c.Abandoned)
		b = append(b, c.Digest[:]...)
	}
	b = binary.AppendUvarint(b, uint64(len(all.Tallies)))
	for i := range all.Tallies {
		t := &all.Tallies[i]
		b = appendCarrier(b, s.root, t.Carrier)
		b = codec.AppendNumbers(b, t.Committed, t.Refused, t.Read, t.NotProcessed, t.Unknown, t.Abandoned)
	}
	b = codec.AppendNumbers(b, uint64(len(all.Grounds)))
	for _, g := range all.Grounds {
		b = codec.AppendNumbers(appendCarrier(b, s.root, g.Carrier), uint64(g.Outcome), g.Count)
		b = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, g.Declaration), g.SettledBy), g.Note)
	}
	b = binary.AppendUvarint(b, uint64(len(all.Amendments)))
	for _, a := range all.Amendments {
		b = appendCarrier(b, s.root, a.Carrier)
		b = codec.AppendNumbers(b, a.Sequence, a.Attempt, uint64(a.Outcome), uint64(a.TimeMs))
		b = codec.AppendBytes(codec.AppendBytes(b, a.AmendedBy), a.Note)
	}
	b, err := s.digest.(encoding.BinaryAppender).AppendBinary(b)
	if err != nil {
		panic(err) // SHA-256 can always be saved.
	}
	return b
}

// decodeTallies fills an empty set, and returns the last sequence that the record sums.
func decodeTallies(value []byte, s *tallySet) (through uint64) {
	r := &codec.Reader{Rest: value}
	through = r.Uvarint()
	if through != 0 {
		for len(r.Rest) > 0 {
			s.readChain(r)
		}
		mustHold(!r.Failed, "a root's tallies are malformed")
		return through
	}
	through = r.Uvarint()
	readList(r, s.readChain)
	readList(r, s.readTally)
	readList(r, s.readGround)
	readList(r, s.readAmendment)
	err := s.digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(r.Rest)
	mustHold(!r.Failed && err == nil, "a root's tallies are malformed")
	return through
}

func readList(r *codec.Reader, readItem func(*codec.Reader)) {
	for left := r.Uvarint(); left > 0 && !r.Failed; left-- {
		readItem(r)
	}
}

func (s *tallySet) readChain(r *codec.Reader) {
	var c Chain
	readCarrier(r, s.root, &c.Carrier)
	readNumbers(r, &c.Committed, &c.Unknown, &c.Abandoned)
	copy(c.Digest[:], r.Fixed(uint64(len(c.Digest))))
	s.putChain(c)
}

func (s *tallySet) readTally(r *codec.Reader) {
	var carrier ident.Carrier
	readCarrier(r, s.root, &carrier)
	t := s.of(carrier)
	readNumbers(r, &t.Committed, &t.Refused, &t.Read, &t.NotProcessed, &t.Unknown, &t.Abandoned)
}

func (s *tallySet) readGround(r *codec.Reader) {
	var g Ground
	readCarrier(r, s.root, &g.Carrier)
	g.Outcome, g.Count = ident.Outcome(r.Uvarint()), r.Uvarint()
	g.Declaration, g.SettledBy, g.Note = string(r.Bytes()), string(r.Bytes()), string(r.Bytes())
	s.grounds = append(s.grounds, g)
}

func (s *tallySet) readAmendment(r *codec.Reader) {
	var a Amendment
	readCarrier(r, s.root, &a.Carrier)
	readNumbers(r, &a.Sequence, &a.Attempt)
	a.Outcome, a.TimeMs = ident.Outcome(r.Uvarint()), int64(r.Uvarint())
	a.AmendedBy, a.Note = string(r.Bytes()), string(r.Bytes())
	s.amendments = append(s.amendments, a)
}
