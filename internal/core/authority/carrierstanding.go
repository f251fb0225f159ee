package authority

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// standingOf tells apart what a sink refuses alike, for a guard that must decide whose work to end.
func (m *machine) standingOf(carrier ident.Carrier) *apiv1.CarrierStanding {
	birth := m.peek(carrier.Birth)
	if birth == nil {
		return &apiv1.CarrierStanding{}
	}
	out := &apiv1.CarrierStanding{
		Finished:      birth.Finished.Has(carrier),
		Stopped:       operatorsStop(birth.Stops, carrier) != "" || m.hasStopOrder(carrier),
		FirstRootLive: isLive(birth),
	}
	if seal := firstStop(birth.Stops, carrier); seal != "" && !out.Stopped && isLive(birth) && !isSuspended(birth) {
		out.SealCanWait = !slices.Contains(m.manifests.Get(carrier.Birth, birth).NeededSeals, seal)
	}
	for _, holder := range holdingOf(birth, carrier.Ordinal).GetHolders() {
		root := ident.Root(holder)
		out.ReboundTo = append(out.ReboundTo, &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()})
	}
	return out
}

// noteNeededSeals follows a refusal for want of room. A new leader learns of the need at the request's retry.
func (m *machine) noteNeededSeals(root ident.Root, record *pb.RootRecord) {
	f := m.manifests.Get(root, record)
	f.NeededSeals = f.NeededSeals[:0]
	for _, stop := range record.Stops {
		if stop.Seal && m.isPending(stop) {
			f.NeededSeals = append(f.NeededSeals, ident.Root(stop.Id))
		}
	}
}
