package history

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
)

// revisions is what has happened to a root's certificate since it became final.
type revisions struct {
	amendments []amendment
	envelopes  []string
}

type amendment struct {
	carrier string
	outcome ident.Outcome
}

// CutsOf returns the root that a judged row is under, and then the stops that count it too.
func (h *History) CutsOf(row *apiv1.Receipt) []*Root {
	return h.carriers[row.Carrier].cutsUnder(h.roots[ident.NewRoot(row.Root, row.Epoch)])
}

// Amended records that a partition has confirmed an amendment of the row.
func (h *History) Amended(row *apiv1.Receipt, outcome ident.Outcome) {
	for _, cut := range h.CutsOf(row) {
		cut.revisions.amendments = append(cut.revisions.amendments, amendment{row.Carrier, outcome})
	}
}

// Revisions judges all of a root's final certificates, oldest first, and returns the newest. None may ever
// change, each must name the one before it, and the newest must differ from the first by exactly the amendments.
func (h *History) Revisions(root *Root, envelopes []string) (newest *certificate.Certificate) {
	r, follows := &root.revisions, ""
	if len(r.envelopes) == 0 {
		r.envelopes = []string{root.envelope}
	}
	for number, envelope := range envelopes {
		var err error
		newest, err = certificate.Verify([]byte(envelope), h.trust)
		switch {
		case err != nil || newest.Revision != number || newest.Follows != follows:
			Violate(P4, "revision %d of the certificate of %s does not follow the one before: %v", number, root, err)
		case number == len(r.envelopes):
			r.envelopes = append(r.envelopes, envelope)
		case envelope != r.envelopes[number]:
			Violate(P4, "revision %d of the certificate of %s has changed its bytes", number, root)
		}
		follows = certificate.EnvelopeDigest([]byte(envelope))
	}
	for i, want := range root.final.Carriers {
		for _, a := range r.amendments {
			if a.carrier == want.ID {
				want.Unknown--
				if a.outcome == ident.Committed {
					want.Accepted++
				}
			}
		}
		got := newest.Carriers[i]
		if got.Accepted != want.Accepted || got.Unknown != want.Unknown || got.Abandoned != want.Abandoned ||
			want.Unknown+want.Abandoned > 0 && got.Bucket != certificate.Indeterminate {
			Violate(P4, "the amended certificate of %s has %+v, and its amendments give %+v", root, got, want)
		}
	}
	return newest
}
