package authorityapi

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// beyondStop is what a report knows of descendants that were born under roots which the named carrier never had.
// No list of a stop has those children.
type beyondStop struct {
	// roots are those under which a descendant may have had children.
	roots []ident.Root
	// unknown says that there may be more such roots.
	unknown bool
}

// addStops looks at the members of each stop among the states.
func (b *beyondStop) addStops(states []*apiv1.Revocation, lists map[ident.Root]*pb.SharedList) {
	stops, entries := map[listing]ident.Root{}, entriesIn(lists)
	for _, state := range states {
		if named, err := ident.ParseCarrier(state.GetStop().GetCarrier()); err == nil {
			under := ident.NewRoot(state.Stop.Root, state.Stop.Epoch)
			stops[listing{under, named}] = ident.NewRoot(state.Root, state.Epoch)
		}
	}
	for named, id := range stops {
		isCut := func(root ident.Root) bool { return stops[listing{root, named.carrier}] != "" }
		b.addCut(id, named.carrier, isCut, lists, entries)
	}
}

// addCut looks at the shared carriers of a stop or a revoke, other than the named one.
func (b *beyondStop) addCut(
	id ident.Root, named ident.Carrier, isCut func(ident.Root) bool,
	lists map[ident.Root]*pb.SharedList, entries map[listing]*pb.SharedEntry,
) {
	for _, member := range lists[id].GetCarriers() {
		carrier := ident.CarrierFromKey(member.Carrier)
		if carrier == named {
			continue
		}
		// Only its birth root's list says where it has had children, and only until that root is archived.
		home := entries[listing{carrier.Birth, carrier}]
		b.unknown = b.unknown || home == nil || lists[carrier.Birth].Archived
		for _, key := range home.GetSpawnedUnder() {
			if root := ident.Root(key); !isCut(root) {
				b.roots = append(b.roots, root)
			}
		}
	}
}

// lookBeyondRevokes looks at the revokes of roots that stand for the named carrier's stop. A revoke does not say which
// of its carriers descend from the named one, so each shared carrier counts.
func (a *Server) lookBeyondRevokes(
	ctx context.Context, states []*apiv1.Revocation, named ident.Carrier, beyond *beyondStop,
) {
	ctx, cancel := context.WithTimeout(ctx, sharedTimeout/2)
	defer cancel()
	var revoked, births []ident.Root
	cut := map[ident.Root]bool{}
	for i, root := range rootsOf(states) {
		if stop := states[i].Stop; stop != nil {
			cut[ident.NewRoot(stop.Root, stop.Epoch)] = true
		} else {
			revoked, cut[root] = append(revoked, root), true
		}
	}
	lists := a.wholeLists(ctx, revoked)
	for _, root := range revoked {
		for _, entry := range lists[root].GetCarriers() {
			if birth := ident.CarrierFromKey(entry.Carrier).Birth; lists[birth] == nil {
				births = append(births, birth)
			}
		}
	}
	a.listShared(ctx, distinct(births), lists)
	entries, isCut := entriesIn(lists), func(root ident.Root) bool { return cut[root] }
	for _, root := range revoked {
		beyond.unknown = beyond.unknown || lists[root] == nil || lists[root].Partial
		beyond.addCut(root, named, isCut, lists, entries)
	}
}
