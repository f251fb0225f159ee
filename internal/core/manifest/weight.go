package manifest

import (
	"math/bits"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A manifest is bounded in carriers, and in weight: the bytes that it and its
// final evidence could come to. Those travel in one frame, to the Authority API and in a
// snapshot, so without that bound agents could make their root uncertifiable.

// TallyOverhead is what a tally has besides its carrier's birth root.
const TallyOverhead = 64

// Weight is what the entry and its tallies could come to.
func (e Entry) Weight(root ident.Root) int {
	return len(e.Encoded) + bits.OnesCount64(uint64(e.Scope))*(len(root)+TallyOverhead)
}

// AdoptionWeight counts the adoption and its release as four more tallies.
func AdoptionWeight(a *pb.Adoption) int {
	return (len(a.Spec.Services) + 4) * (len(a.Carrier) + TallyOverhead)
}
