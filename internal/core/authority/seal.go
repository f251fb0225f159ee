package authority

import (
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// A seal is the stop of carriers that have finished or were stopped. Once its evidence is final, they are sealed: they
// leave the root's manifest, its memory and its limit. No later stop or revoke lists a sealed carrier or waits for it:
//
//   - It has drained, with no unknown or abandoned outcome, and no other root ever held it.
//   - Its descendants are sealed too, so the parents in the manifest still lead to every carrier there.
//   - Every stop that has it is final, so nobody needs its tallies any more.
//   - It was sealed before the root's cut.
//
// sealer.go decides when to seal. See journal/sealing-finished-carriers.md.

// carriersPerSeal bounds the time for which a seal's entries hold up the shard's cuts.
const carriersPerSeal = 2048

// lastSealedOrdinal ends the seals of a root well before its ordinals could overflow.
const lastSealedOrdinal = 1 << 31

// sealable returns the ordinals of the carriers that a seal may take, oldest first, but each after its descendants.
func (m *machine) sealable(root ident.Root) []uint32 {
	record := m.peek(root)
	// A partition cannot sum up the rows of version 1, which have a digest for each carrier.
	if !isLive(record) || record.Version == 0 || record.Sealed.GetThrough() >= lastSealedOrdinal {
		return nil
	}
	taken := carriersOfStops(record, func(stop *pb.StopRef) bool { return stop.Seal || m.isPending(stop) })
	return m.wholeFamilies(root, record, func(c ident.Carrier) bool {
		hasEnded := record.Finished.Has(c) || record.Stopped.Has(c)
		return hasEnded && holdingOf(record, c.Ordinal) == nil && !taken[c]
	})
}

func (m *machine) isPending(stop *pb.StopRef) bool { return m.pending.sorted.Has(viewRoot(stop.Id)) }

func carriersOfStops(record *pb.RootRecord, wanted func(*pb.StopRef) bool) map[ident.Carrier]bool {
	carriers := map[ident.Carrier]bool{}
	for _, stop := range record.Stops {
		if wanted(stop) {
			for c := range stop.Carriers.All() {
				carriers[c] = true
			}
		}
	}
	return carriers
}

// wholeFamilies returns the ordinals of the chosen carriers whose descendants are all chosen, in sealable's order.
func (m *machine) wholeFamilies(root ident.Root, record *pb.RootRecord, chosen func(ident.Carrier) bool) []uint32 {
	f, sealed := m.manifests.Get(root, record), record.Sealed.Ordinals()
	// These are by place, where a child comes after its parent. Youngest is the place of a carrier's last descendant.
	stays, youngest := make([]bool, f.Len()+1), make([]uint32, f.Len()+1)
	var found []uint32
	for place := uint32(f.Len()); place > 0; place-- {
		ordinal := sealed.OrdinalAt(place)
		stays[place] = stays[place] || !chosen(ident.Carrier{Birth: root, Ordinal: ordinal})
		if youngest[place] = max(youngest[place], place); !stays[place] {
			found = append(found, place)
		}
		if parent := f.At(ordinal).Parent(root); parent.Birth == root {
			above := sealed.PlaceOf(parent.Ordinal)
			stays[above], youngest[above] = stays[above] || stays[place], max(youngest[above], youngest[place])
		}
	}
	slices.SortFunc(found, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(youngest[a], youngest[b]), cmp.Compare(b, a))
	})
	for i, place := range found {
		found[i] = sealed.OrdinalAt(place)
	}
	return found
}

func (m *machine) seal(root ident.Root, entry replica.Entry, timeMs int64) result {
	ordinals := m.sealable(root)
	if len(ordinals) == 0 {
		return result{}
	}
	ordinals = slices.Sorted(slices.Values(ordinals[:min(len(ordinals), carriersPerSeal)]))
	members := &pb.CarrierSet{Births: []*pb.Siblings{{Birth: []byte(root), Ordinals: ordinals}}}
	id := m.drawStopID("seal-", root, ident.Carrier{Birth: root, Ordinal: ordinals[0]}, timeMs)
	order := &pb.StopOrder{Actor: revocation.ByItself, Reason: "finished"}
	res := m.addStop(id, &pb.StopRecord{Root: []byte(root)}, members, order, entry, timeMs)
	record := m.root(root)
	record.LastSeal = &pb.SealLink{Id: []byte(id), ManifestDigest: m.peek(id).Cut.ManifestDigest}
	m.save(root, record)
	return res
}

// endStop follows the final evidence of a stop. If that is a seal, its carriers leave the root.
func (m *machine) endStop(id ident.Root, stop *pb.RootRecord, e evidence) {
	root := ident.Root(stop.Stop.Root)
	record := m.root(root)
	if record.Cut != nil {
		return
	}
	if stop.Stop.IsSeal() {
		m.endSeal(id, root, record, m.doubts(stop, e))
	} else {
		m.shortenList(id, stop, root, record)
	}
	m.manifests.Get(root, record).Unsealable = 0
	m.noteEnding(root, record)
}

// endSeal leaves two kinds of carrier behind. One that is in doubt, or is an ancestor of such a one, stays with this
// seal for good. One that a pending stop has too is left for a later seal, with its ancestors.
func (m *machine) endSeal(id, root ident.Root, record *pb.RootRecord, doubts map[ident.Carrier][]string) {
	at := slices.IndexFunc(record.Stops, func(stop *pb.StopRef) bool { return viewRoot(stop.Id) == id })
	members, awaited := record.Stops[at].Carriers, carriersOfStops(record, m.isPending)
	isSettled := func(c ident.Carrier) bool { return members.Has(c) && len(doubts[c]) == 0 }
	settled := m.wholeFamilies(root, record, isSettled)
	leaving := settled
	if len(awaited) > 0 {
		leaving = m.wholeFamilies(root, record, func(c ident.Carrier) bool { return isSettled(c) && !awaited[c] })
	}
	slices.Sort(settled)
	slices.Sort(leaving)
	staying := members.Without(func(c ident.Carrier) bool {
		_, found := slices.BinarySearch(settled, c.Ordinal)
		return found
	})
	record.Stops = slices.Clone(record.Stops) // Replies share the list.
	if record.Stops[at] = (&pb.StopRef{Id: []byte(id), Carriers: staying, Seal: true}); staying == nil {
		record.Stops = slices.Delete(record.Stops, at, at+1)
	}
	if len(leaving) > 0 {
		m.dropSealed(root, record, leaving)
	}
	m.save(root, record)
}

// isSettledBySeal reports a carrier that is sealed, or that is in no stop since endSeal left it for a later seal.
func isSettledBySeal(birth *pb.RootRecord, carrier ident.Carrier) bool {
	return birth.Sealed.Has(carrier) || birth.Stopped.Has(carrier) && firstStop(birth.Stops, carrier) == ""
}

// dropSealed takes carriers out of a live root, and tells their partitions.
func (m *machine) dropSealed(root ident.Root, record *pb.RootRecord, leaving []uint32) {
	f, set := m.manifests.Get(root, record), record.Sealed.Ordinals().With(leaving)
	sealed := &pb.Sealed{Birth: []byte(root), Through: set.Through, Listed: set.Listed, Reach: record.Sealed.GetReach()}
	for _, ordinal := range leaving {
		sealed.Reach |= uint64(f.At(ordinal).Scope)
	}
	before := bornBytes(root, record, f)
	record.Sealed = sealed
	record.Finished, record.Stopped = record.Finished.Without(sealed.Has), record.Stopped.Without(sealed.Has)
	m.manifests.Drop(root, record, m.sealedNames)
	m.reserve.EvidenceBytes += int64(bornBytes(root, record, f) - before)
	m.mover.NoteRecord(root, record)
	services := manifest.Scope(sealed.Reach).Names(nil, record.Services)
	m.feeds.enqueue(m.partitions(services, root.Slot(), record.Layouts), &pb.FeedItem{Sealed: sealed})
}

// isUneventfulSeal reports a final seal that has nothing to tell a person.
func isUneventfulSeal(record *pb.RootRecord) bool {
	return record.Stop.IsSeal() && !record.AnnouncedStuck && record.Survivors.GetIndeterminate() == 0
}

func errSealed(carrier ident.Carrier) error {
	return reason.Revoked.Errorf("carrier %s has ended and is sealed, so neither it nor a descendant can act; "+
		"there is nothing left to stop", carrier)
}

// sealsOf returns nil unless there has been a seal.
func sealsOf(last *pb.SealLink, sealed *pb.Sealed, services []string) *certificate.Seals {
	if last == nil {
		return nil
	}
	return &certificate.Seals{
		Last: viewRoot(last.Id).Name(), LastDigest: hex.EncodeToString(last.ManifestDigest),
		Through: sealed.GetThrough(), Listed: sealed.GetListed(),
		Services: manifest.Scope(sealed.GetReach()).Names(nil, services),
	}
}
