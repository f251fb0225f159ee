package authority

import (
	"math/bits"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A manifest is bounded in carriers, and in weight: the bytes that it and its
// final evidence could come to. Those travel in one frame, to the Authority API and in a
// snapshot, so without that bound agents could make their root uncertifiable.

// tallyOverhead is what a tally has besides its carrier's birth root.
const tallyOverhead = 64

func (e entry) weight(root ident.Root) int {
	return len(e.encoded) + bits.OnesCount64(uint64(e.scope))*(len(root)+tallyOverhead)
}

// adoptionWeight counts the adoption and its release as four more tallies.
func adoptionWeight(a *pb.Adoption) int {
	return (len(a.Spec.Services) + 4) * (len(a.Carrier) + tallyOverhead)
}

// roomFor checks that a manifest can take n more carriers of that weight in all.
func (m *machine) roomFor(n, weight int, root ident.Root, record *pb.RootRecord) error {
	f := m.manifests.get(root, record)
	switch has := f.len() + len(record.Adopted); {
	case has+n > m.manifestLimit:
		return reason.TooLarge.Errorf(
			"the manifest of root %q has %d of at most %d carriers, and no room for %d more; use a new root",
			root.Name(), has, m.manifestLimit, n)
	case f.weight+weight > limits.Evidence:
		return reason.TooLarge.Errorf(
			"the %d carriers of root %q reach so many services that with %d more its evidence could pass %d "+
				"MiB; use a new root, and give carriers fewer services",
			has, root.Name(), n, limits.Evidence>>20)
	}
	return nil
}
