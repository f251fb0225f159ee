package ledger

import (
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
)

// maxPersonalGrounds is how many different notes of people a summary lists. It bounds a leaf's size.
// Later settlements are counted by their person alone.
const maxPersonalGrounds = 100

// Summary is what a leaf says about one root's rows.
type Summary struct {
	// Chains has the rows from version 1, and Tallies the later ones. Both ascend by carrier key.
	Chains  []Chain
	Tallies []certificate.Tally
	// Digest is the SHA-256 of the rows in Tallies, each as a certificate.HashedRow. It is nil without such rows.
	Digest []byte
	// Grounds is in the order of first use.
	Grounds []Ground
	// Amendments is in the ledger's order.
	Amendments []Amendment
}

// Chain sums one carrier's acceptances from version 1.
type Chain struct {
	certificate.Tally
	// Digest is certificate.Chain over those rows in order, from all zeros.
	Digest [32]byte
}

// Ground counts the rows, failed ones too, that stand on one declaration or on one note of a person.
type Ground struct {
	Outcome     ident.Outcome
	Declaration string
	// These are set for a person's word only.
	Carrier         ident.Carrier
	SettledBy, Note string

	Count uint64
}

// HasNote reports whether the ground is one note of a person, about one carrier.
func (g *Ground) HasNote() bool { return g.Carrier.Ordinal != 0 }

// Amendment is a row that corrects the unknown row with that sequence.
type Amendment struct {
	Sequence, Attempt uint64
	Carrier           ident.Carrier
	Outcome           ident.Outcome
	AmendedBy, Note   string
	TimeMs            int64
}

// Counts returns the tallies and amendments of some of the carriers, with no digest.
// Of the grounds, it has those that name one of them.
func (s Summary) Counts(wanted func(ident.Carrier) bool) Summary {
	return Summary{
		Chains:     slices.DeleteFunc(slices.Clone(s.Chains), func(c Chain) bool { return !wanted(c.Carrier) }),
		Amendments: slices.DeleteFunc(slices.Clone(s.Amendments), func(a Amendment) bool { return !wanted(a.Carrier) }),
		Grounds: slices.DeleteFunc(slices.Clone(s.Grounds), func(g Ground) bool {
			return !g.HasNote() || !wanted(g.Carrier)
		}),
		Tallies: slices.DeleteFunc(slices.Clone(s.Tallies), func(t certificate.Tally) bool {
			return !wanted(t.Carrier)
		}),
	}
}
