package authority

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A stop withdraws one root's authority from a carrier and its descendants. It has a record of its own among the
// roots, under an id that the shard draws, with those carriers as its manifest. That record is cut as it is made. From
// there on it is fenced, acknowledged, certified and archived by the code that does so for a root.
//
// journal/stopping-one-carrier.md has the rules, and the models that check them.

// maxStopsBytes bounds the lists in a root's record, which repeat a carrier for each stop of one of its ancestors
// that is not final, or may be amended.
const maxStopsBytes = 2 << 20

// stopsFromReserve is the weight of the stops that one leader makes while a member is low on room. It is a small part
// of a node's reserve, which must still suffice for the revoke of every root.
const stopsFromReserve = 8 << 20

// isCutFor reports that the root is cut, or has stopped or sealed the carrier.
func isCutFor(record *pb.RootRecord, carrier ident.Carrier) bool {
	return record.Cut != nil || record.Stopped.Has(carrier) || record.Sealed.Has(carrier)
}

// rootBehind returns the root whose authority a cut withdraws.
func rootBehind(id ident.Root, stop *pb.StopRecord) ident.Root {
	if stop == nil {
		return id
	}
	return viewRoot(stop.Root)
}

// firstStop returns the id of the first of the stops that has the carrier, or "".
func firstStop(stops []*pb.StopRef, carrier ident.Carrier) ident.Root {
	for _, stop := range stops {
		if stop.Carriers.Has(carrier) {
			return viewRoot(stop.Id)
		}
	}
	return ""
}

func answersForCarriers(stop *pb.StopRef) bool { return !stop.Seal && !stop.Partial }

// operatorsStop is firstStop without the seals and the partial stops.
func operatorsStop(stops []*pb.StopRef, carrier ident.Carrier) ident.Root {
	for _, stop := range stops {
		if answersForCarriers(stop) && stop.Carriers.Has(carrier) {
			return viewRoot(stop.Id)
		}
	}
	return ""
}

// answerToStop returns the id of the cut that stands for the carrier's stop under the root, or "" if there is none.
// A seal does not, since it shares the fate of unrelated carriers and is in no incident. Entries from before version 7
// make no stop beside a seal, though.
func (m *machine) answerToStop(root ident.Root, carrier ident.Carrier) ident.Root {
	record := m.peek(root)
	stop := cmp.Or(operatorsStop(record.Stops, carrier), operatorsStop(record.KeptStops, carrier))
	switch {
	case stop != "" && m.peek(stop) != nil: // A restore may lack a stop that is older than the archive.
		return stop
	case record.Cut != nil:
		return root
	case m.version < topology.SeventhVersion:
		return firstStop(record.Stops, carrier)
	}
	return ""
}

// cutOf returns the id of what ends the carrier under the root: its first stop, or else the root itself.
func (m *machine) cutOf(root ident.Root, carrier ident.Carrier) ident.Root {
	if record := m.peek(root); record.Stopped.Has(carrier) || record.Sealed.Has(carrier) {
		return cmp.Or(firstStop(record.Stops, carrier), root)
	}
	return root
}

// checkListed refuses a carrier that is known not to be in the root's manifest.
func (m *machine) checkListed(root ident.Root, carrier ident.Carrier) error {
	record := m.peek(root)
	if record != nil && record.Stop == nil {
		_, adopted := findAdoption(record, carrier.Key())
		mayBeLost := record.IsTombstone() || record.Loss != nil && carrier.Birth != root
		if adopted || mayBeLost || carrier.Birth == root && m.knows(carrier) {
			return nil
		}
	}
	return reason.NotFound.Errorf("there is no carrier %s; `rootfence root tree` shows a root's carriers", carrier)
}

// otherRoots returns, if the root is the carrier's birth root, those that it has been rebound to.
func (m *machine) otherRoots(root ident.Root, carrier ident.Carrier) [][]byte {
	if root != carrier.Birth {
		return nil
	}
	for _, stop := range m.peek(root).KeptStops {
		if stop.Others != nil && stop.Carriers.Has(carrier) {
			return stop.Others.Roots
		}
	}
	h := m.holding(carrier)
	roots := slices.Concat(h.GetReboundTo(), h.GetHolders())
	for _, rebind := range m.peek(root).LaterRebinds {
		if rebind.Carriers.Has(carrier) && !names(roots, rebind.Root) {
			roots = append(roots, rebind.Root)
		}
	}
	slices.SortFunc(roots, bytes.Compare)
	return slices.DeleteFunc(roots, func(other []byte) bool { return viewRoot(other) == root })
}

// needsStopOrder reports that the carrier could still get another root after its birth root's stop.
func (m *machine) needsStopOrder(root ident.Root, carrier ident.Carrier) bool {
	if root != carrier.Birth {
		return false
	}
	h := m.holding(carrier)
	return (len(h.GetHolders()) > 0 || h.GetAnchor() == pb.Anchor_ANCHOR_HOLDS) && h.StopOrder == nil
}

// checkStop refuses what a dry run must refuse too.
func (m *machine) checkStop(root ident.Root, carrier ident.Carrier) error {
	record := m.peek(root)
	// Only the birth root's whole record says which roots the carrier has had, and only a forced root's says whether
	// an acknowledged stop came first. Any other tombstone's revoke is a true answer.
	if root == carrier.Birth || record.GetForced() {
		if err := m.mover.CheckHere(root, record); err != nil {
			return err
		}
	}
	if err := m.checkListed(root, carrier); err != nil {
		return err
	}
	if record.Sealed.Has(carrier) && m.answerToStop(root, carrier) == "" {
		return errSealed(carrier)
	}
	return nil
}

// planStop refuses a new stop only under the birth root. A revoke may be waiting for any other root's stop.
func (m *machine) planStop(s *pb.StopCarrier) (_ result, writes bool) {
	root, carrier := viewRoot(s.Root), ident.CarrierFromKey(s.Carrier)
	if err := m.checkStop(root, carrier); err != nil || s.DryRun {
		return result{refusal: err}, false
	}
	isAllowed := func(other []byte) bool { return names(s.AllowedRoots, other) }
	// A restore may have lost a root of such a carrier, which no caller can then have seen.
	isOver := m.version >= topology.SeventhVersion && m.peek(root).Final && ended(m.peek(root), carrier)
	switch isNew := m.answerToStop(root, carrier) == ""; {
	case len(s.AllowedRoots) > 0 && !isOver && !all(m.otherRoots(root, carrier), isAllowed):
		return result{refusal: reason.Unavailable.Errorf("carrier %s was rebound meanwhile; try again", carrier)}, false
	case m.isPartial(s):
		return result{}, len(m.gapsOfStop(s)(s.Ancestors)) == 0
	case isNew && root == carrier.Birth && proto.Size(&pb.RootRecord{Stops: m.peek(root).Stops}) > maxStopsBytes:
		return result{refusal: reason.TooLarge.Errorf("%s has no room for more stops; revoke the root", root)}, false
	default:
		return result{}, isNew || m.needsStopOrder(root, carrier) || m.needsKeeping(root, carrier) ||
			m.isLateStop(root, carrier)
	}
}

func (m *machine) stop(s *pb.StopCarrier, entry replica.Entry, timeMs int64) result {
	if planned, writes := m.planStop(s); !writes {
		return planned
	}
	root, carrier := ident.Root(s.Root), ident.CarrierFromKey(s.Carrier)
	m.oweWholeEvent(s)
	if m.needsStopOrder(root, carrier) {
		h := m.editHolding(carrier, m.root(root))
		if h.StopOrder = s.Order; len(h.Holders) > 0 && m.version >= topology.SeventhVersion {
			m.ordered.Put(string(s.Carrier), member)
		}
	}
	order, wasPartial := s.Order, m.isPartial(s)
	if wasPartial {
		order = m.partialStops.Get(partialKey(s)).Order
		m.partialStops.Delete(partialKey(s))
	}
	if answer := m.answerToStop(root, carrier); answer != "" {
		if wasPartial && !m.isLateStop(root, carrier) {
			m.noteCompletion(answer, order, timeMs)
		}
		m.keepAnswer(root, carrier)
		m.noteLateStop(root, carrier, order, timeMs)
		return result{}
	}
	id, of := m.drawStopID("stop-", root, carrier, timeMs), m.namedStop(root, carrier)
	m.note(timeMs, order.Actor, "stop", carrier.String(), fmt.Sprintf("under %s, as %s", root, id))
	family, gaps := m.familyToStop(s, s.Ancestors)
	if of.Partial = len(gaps) > 0; of.Partial {
		m.partialStops.Put(partialKey(s), &pb.StopCarrier{Root: s.Root, Carrier: s.Carrier, Order: order})
	}
	record := m.root(root)
	keepAncestors(s.Ancestors, record)
	m.save(root, record)
	return m.addStop(id, of, family, order, entry, timeMs)
}

func (m *machine) namedStop(root ident.Root, carrier ident.Carrier) *pb.StopRecord {
	of := &pb.StopRecord{Root: []byte(root), Carrier: carrier.Key(), Name: m.carrierName(carrier, root, m.peek(root))}
	of.Part = m.isInParts(root, carrier)
	// An anchored step is shared even if it has no other root, and a restore must know that it had none.
	if root == carrier.Birth && m.holding(carrier).GetGrants() > 0 && m.version >= topology.SeventhVersion {
		of.Others = &pb.OtherRoots{Roots: m.otherRoots(root, carrier)}
	}
	return of
}

// addStop makes the record of a stop or a seal, and cuts it.
func (m *machine) addStop(
	id ident.Root, of *pb.StopRecord, members *pb.CarrierSet, order *pb.StopOrder, entry replica.Entry, timeMs int64,
) result {
	root := ident.Root(of.Root)
	stop, born := m.draftStop(of, members)
	record := m.root(root)
	record.Stopped = record.Stopped.With(slices.Collect(members.All())...)
	ref := &pb.StopRef{Id: []byte(id), Carriers: members, Seal: of.IsSeal(), Partial: of.Partial}
	record.Stops = append(slices.Clip(record.Stops), ref)
	m.save(root, record)
	m.noteEnding(root, record)

	m.manifests.Create(id)
	f := m.manifests.Get(id, stop)
	for _, e := range born {
		m.manifests.Add(id, f, e)
	}
	m.reserveRoot(id, stop, +1)
	m.unacknowledged.add(id)
	cut := &pb.Cut{Actor: order.Actor, Reason: order.Reason}
	m.retire(id, stop, &pb.Subset{Root: of.Root, Carriers: members, Seal: of.IsSeal()}, cut, entry, timeMs)
	m.mover.NoteEntries(id, 0, f.Data())
	for _, a := range stop.Adopted {
		m.mover.NoteAdoption(id, a)
	}
	return result{cut: []ident.Root{id}}
}

// shortenList drops from a final stop's list in its root the carriers that an earlier stop answers for.
// A stop that may be amended keeps them, since an amendment finds its certificates by those lists.
func (m *machine) shortenList(id ident.Root, stop *pb.RootRecord, root ident.Root, record *pb.RootRecord) {
	mayBeAmended := stop.Survivors == nil || stop.Survivors.Indeterminate > 0
	if m.version < topology.SeventhVersion || stop.Stopped == nil || mayBeAmended {
		return
	}
	at := slices.IndexFunc(record.Stops, func(ref *pb.StopRef) bool { return viewRoot(ref.Id) == id })
	answered := carriersOfStops(&pb.RootRecord{Stops: record.Stops[:at]}, answersForCarriers)
	left := record.Stops[at].Carriers.Without(func(c ident.Carrier) bool { return answered[c] })
	record.Stops = slices.Clone(record.Stops) // Replies share the list.
	record.Stops[at] = &pb.StopRef{Id: []byte(id), Carriers: left, Partial: stop.Stop.Partial}
	m.save(root, record)
}

// drawStopID returns an id that belongs to this shard, and that no root has.
func (m *machine) drawStopID(prefix string, root ident.Root, carrier ident.Carrier, timeMs int64) ident.Root {
	hash := sha256.Sum256(binary.AppendVarint(carrier.AppendKey([]byte(root)), timeMs))
	for ; ; hash = sha256.Sum256(hash[:]) {
		name := prefix + hex.EncodeToString(hash[:6])
		if m.group.Owns(ident.SlotOf(name)) && m.newestEpoch(name) == 0 {
			return ident.NewRoot(name, 1)
		}
	}
}

// draftStop returns the record of a stop that is not yet cut, and the entries of its manifest.
func (m *machine) draftStop(of *pb.StopRecord, members *pb.CarrierSet) (stop *pb.RootRecord, born []manifest.Entry) {
	root := ident.Root(of.Root)
	record := m.peek(root)
	stop = &pb.RootRecord{
		Services: record.Services, Labels: record.Labels, Issuer: record.Issuer, CreatedMs: record.CreatedMs,
		Version: record.Version, Layouts: record.Layouts, EndingsBefore: record.EndingsBefore,
		Stopped: members.Where(record.Stopped.Has), Finished: members.Where(record.Finished.Has),
		Stop: of, LastSeal: record.LastSeal,
	}
	for member := range members.All() {
		if member.Birth != root {
			at, _ := findAdoption(record, member.Key())
			stop.Adopted = append(stop.Adopted, record.Adopted[at])
			continue
		}
		e := m.manifests.Get(root, record).At(member.Ordinal)
		if holdingOf(record, member.Ordinal).GetGrants() > 0 {
			stop.Adopted = append(stop.Adopted, adoptionOf(member, record, e))
		} else {
			born, stop.Stop.Ordinals = append(born, e), append(stop.Stop.Ordinals, member.Ordinal)
		}
	}
	return stop, born
}

func describeStop(stop *pb.StopRecord) *apiv1.Stop {
	if stop == nil {
		return nil
	}
	root := viewRoot(stop.Root)
	if stop.IsSeal() {
		return &apiv1.Stop{Root: root.Name(), Epoch: root.Epoch()}
	}
	return &apiv1.Stop{
		Root: root.Name(), Epoch: root.Epoch(), Carrier: ident.CarrierFromKey(stop.Carrier).String(), Name: stop.Name,
		Part: stop.Part,
	}
}

// takeStop refuses a stop only under the birth root, since a revoke may be waiting for any other root's stop.
func (r *role) takeStop(s *pb.StopCarrier, reply replica.Answer[*pb.StopState]) {
	root, carrier := ident.Root(s.Root), ident.CarrierFromKey(s.Carrier)
	record := r.peek(root)
	switch {
	case !isLive(record) || r.answerToStop(root, carrier) != "": // It makes no new stop, and so costs little.
		r.decideStop(s, reply, func() {})
	case root == carrier.Birth && r.stopTurns.isFull(root):
		reply(nil, errTooManyStops)
	default:
		r.inTurn(root, func(leave func()) {
			if len(r.gapsOfStop(s)(s.Ancestors)) == 0 {
				r.decideStop(s, reply, leave)
				return
			}
			leave()
			r.traceBriefly(s, func(s *pb.StopCarrier) {
				r.inTurn(root, func(leave func()) { r.decideStop(s, reply, leave) })
			})
		})
	}
}

// inTurn starts work that reads the root's whole manifest.
func (r *role) inTurn(root ident.Root, start func(leave func())) {
	weight := 1
	if record := r.peek(root); isLive(record) {
		weight += r.manifests.Get(root, record).Len() + len(record.Adopted) + len(record.Stops)
	}
	// A stop may be refused at once, and the next turn must not begin inside this one.
	r.stopTurns.admit(root, weight, func(leave func()) { start(func() { r.after(0, leave) }) })
}

// decideStop calls decided once, when the stop has been made, found or refused.
func (r *role) decideStop(s *pb.StopCarrier, reply replica.Answer[*pb.StopState], decided func()) {
	root, carrier := ident.Root(s.Root), ident.CarrierFromKey(s.Carrier)
	done := func(res result) {
		decided()
		if res.refusal != nil {
			reply(nil, res.refusal)
			return
		}
		state := &pb.StopState{OtherRoots: r.otherRoots(root, carrier)}
		if root == carrier.Birth {
			state.Abandoned = r.holding(carrier).GetAbandoned()
			r.stopOrders.passOn(carrier)
			r.wholeStops.follow(carrier)
		}
		answer := r.answerToStop(root, carrier)
		if state.Partial = answer == "" && r.isPartial(s); state.Partial {
			answer = r.partialStopOf(root, carrier)
			r.completeStop(s)
		}
		if answer == "" { // It is a dry run.
			family, _ := r.familyToStop(s, s.Ancestors)
			stop, born := r.draftStop(r.namedStop(root, carrier), family)
			state.Revocation = &apiv1.Revocation{
				State: "live", Stop: describeStop(stop.Stop), Observed: r.observed.during(stop),
				Carriers: uint32(len(born) + len(stop.Adopted)), Shared: uint32(len(stop.Adopted)),
			}
			reply(state, nil)
			return
		}
		waitMs := s.WaitMs
		if len(state.OtherRoots) > 0 || state.Partial {
			waitMs = 0 // The other roots are yet to be asked, or the whole stop to be made.
		}
		r.reporter.report([]ident.Root{answer}, waitMs, false, func(all *pb.Revocations, _ error) {
			state.Revocation = all.Revocations[0]
			reply(state, nil)
		})
	}
	decide(r.loop, func() (result, bool) { return r.planStop(s) }, done, func() {
		needed := topology.SixthVersion
		if len(s.Ancestors) > 0 {
			needed = topology.SeventhVersion
		}
		if err := r.checkVersion(needed); err != nil {
			done(result{refusal: err})
		} else if root == carrier.Birth && !r.takeRoomForStop(carrier) {
			done(result{refusal: reason.Overloaded.Errorf("a disk or the memory of the authority is nearly full, " +
				"and has room only for the revokes of whole roots; revoke the root, or make room")})
		} else {
			r.submitNow(&pb.ShardEntry{Command: &pb.ShardEntry_StopCarrier{StopCarrier: s}}, cutCost, done)
		}
	})
}

// takeRoomForStop reports whether there is room for the carrier's stop under its birth root.
func (r *role) takeRoomForStop(carrier ident.Carrier) bool {
	root := carrier.Birth
	if !r.leader.LowOnDisk() {
		r.reserveSpent = 0
		return true
	}
	weight := cutBytes + limits.Reason
	if r.answerToStop(root, carrier) == "" {
		stop, born := r.draftStop(r.namedStop(root, carrier), r.ancestryOf(root).family(carrier))
		weight += proto.Size(stop) + len(stop.Services)*leafBytes
		for _, e := range born {
			weight += e.Weight(root)
		}
		for _, a := range stop.Adopted {
			weight += manifest.AdoptionWeight(a)
		}
	}
	if r.reserveSpent+weight > stopsFromReserve {
		return false
	}
	r.reserveSpent += weight
	return true
}

func errIsStop(id ident.Root) error {
	return reason.Invalid.Errorf("%q is the stop of a carrier, and no root; name a root", id.Name())
}

// withFewStops returns the first items of a delivery, so that their lists of carriers fit in a partition's entry.
func withFewStops(items []*pb.FeedItem) []*pb.FeedItem {
	const listBytes = 256 << 10
	size := 0
	for i, item := range items {
		if item.Only == nil && item.Sealed == nil {
			continue
		}
		if size += proto.Size(item.Only) + proto.Size(item.Sealed); size >= listBytes {
			return items[:i+1]
		}
	}
	return items
}
