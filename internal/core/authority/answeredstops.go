package authority

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// This file has what a stop records although an earlier cut answers it.

// needsKeeping reports that an ancestor's stop answers for a shared carrier under its birth root. That stop's note
// lacks the carrier's other roots, without which a restore could not give the same answer.
func (m *machine) needsKeeping(root ident.Root, carrier ident.Carrier) bool {
	record := m.peek(root)
	if m.version < topology.SeventhVersion || root != carrier.Birth || record.Archive != nil ||
		m.holding(carrier).GetGrants() == 0 || operatorsStop(record.KeptStops, carrier) != "" {
		return false
	}
	id := operatorsStop(record.Stops, carrier)
	if id == "" {
		return false
	}
	of := m.peek(id).GetStop()
	isInItsNote := of.GetOthers() != nil && of.Named() == carrier
	return !isInItsNote && proto.Size(&pb.RootRecord{KeptStops: record.KeptStops}) <= maxStopsBytes
}

// keepAnswer follows the stop's order, after which the carrier gets no other root.
func (m *machine) keepAnswer(root ident.Root, carrier ident.Carrier) {
	if !m.needsKeeping(root, carrier) {
		return
	}
	kept := &pb.StopRef{
		Id: []byte(operatorsStop(m.peek(root).Stops, carrier)), Carriers: pb.SetOf(carrier),
		Others: &pb.OtherRoots{Roots: m.otherRoots(root, carrier)},
	}
	record := m.root(root)
	record.KeptStops = append(slices.Clip(record.KeptStops), kept)
	m.save(root, record)
	m.mover.NoteRecord(root, record)
}

// isLateStop reports the first stop of a carrier for which the epoch's own finish or expiry answers.
func (m *machine) isLateStop(root ident.Root, carrier ident.Carrier) bool {
	record := m.peek(root)
	return m.version >= topology.SeventhVersion && m.isUnattended(record) && !record.LateStops.Has(carrier) &&
		m.answerToStop(root, carrier) == root
}

// noteLateStop puts the epoch's certificate into the bundle of the stop's incident. Unlike a late revoke, it makes the
// epoch no member of that incident, and leaves it free for a later one.
func (m *machine) noteLateStop(root ident.Root, carrier ident.Carrier, order *pb.StopOrder, timeMs int64) {
	if !m.isLateStop(root, carrier) {
		return
	}
	record := m.root(root)
	record.LateStops = record.LateStops.With(carrier)
	m.save(root, record)
	if record.Archive != nil {
		m.mover.NoteRecord(root, record)
	}
	m.note(timeMs, order.Actor, "stop", carrier.String(), "under "+root.String()+", which had ended")
	event := &apiv1.AuditEvent{
		TimeMs: timeMs, Actor: order.Actor, Action: audit.LateStop, Target: root.String(), Detail: order.Reason,
	}
	if m.isInParts(root, carrier) { // The epoch's certificate then cannot speak for the whole stop.
		event.Carrier = carrier.String()
	}
	m.audit.Append(event)
}
