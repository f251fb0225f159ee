package authority

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// listShared needs the leadership to be confirmed. It never waits for the archive: an epoch leaves
// only when every carrier that was born under it has ended.
func (r *reporter) listShared(request *pb.ListShared, reply replica.Answer[*pb.SharedLists]) {
	roots := asRoots(request.Roots)
	r.readAhead(replica.Normal, r.fetchRecords(roots...), func() {
		if err := r.unknownAmong(request.Roots); err != nil {
			reply(nil, err)
			return
		}
		out, room := &pb.SharedLists{}, limits.SharedPerReport
		for _, root := range roots {
			list := r.sharedOf(root, room)
			out.Lists, room = append(out.Lists, list), room-len(list.Carriers)
		}
		reply(out, nil)
	})
}

func (m *machine) sharedOf(root ident.Root, most int) *pb.SharedList {
	record := m.peek(root)
	list := &pb.SharedList{Archived: record.HasLeft()}
	for _, h := range record.Holdings {
		if h.Abandoned {
			list.Abandoned = append(list.Abandoned, h.Ordinal)
		}
	}
	if stop := record.Stop; stop != nil && !stop.IsSeal() && isLive(m.peek(viewRoot(stop.Root))) {
		list.MayHaveSpared = m.ancestryOf(ident.Root(stop.Root)).mayHaveSpared(stop.Named())
	}
	if list.Archived {
		list.Partial = record.Survivors.GetRebound()+record.Survivors.GetIndeterminate() > 0 ||
			record.Stop != nil && !record.Stop.IsSeal()
		return list
	}
	born := sharedOrdinals(record)
	list.Partial = len(born)+len(record.Adopted) > most
	for _, ordinal := range born[:min(len(born), most)] {
		carrier := ident.Carrier{Birth: root, Ordinal: ordinal}
		list.Carriers = append(list.Carriers, &pb.SharedEntry{
			Carrier: carrier.Key(), Name: m.carrierName(carrier, root, record),
			Holders: slices.Clone(m.remainingRoots(carrier)), Stop: stopKey(record, carrier),
			SpawnedUnder: m.mayHaveSpawnedUnder(carrier),
		})
	}
	for _, a := range record.Adopted[:min(len(record.Adopted), most-len(list.Carriers))] {
		list.Carriers = append(list.Carriers, &pb.SharedEntry{
			Carrier: a.Carrier, Name: a.Spec.Name, Stop: stopKey(record, ident.CarrierFromKey(a.Carrier)),
		})
	}
	return list
}

func stopKey(record *pb.RootRecord, carrier ident.Carrier) []byte {
	if !record.Stopped.Has(carrier) {
		return nil
	}
	return []byte(operatorsStop(record.Stops, carrier))
}

// mayHaveSpawnedUnder returns roots other than the carrier's birth root.
func (m *machine) mayHaveSpawnedUnder(carrier ident.Carrier) [][]byte {
	if m.peek(carrier.Birth).Version < uint32(topology.SeventhVersion) {
		return m.otherRoots(carrier.Birth, carrier) // Its first spawns there were not recorded.
	}
	return slices.Clone(m.holding(carrier).SpawnedUnder)
}
