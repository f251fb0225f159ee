package authority

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// This file says what a shard tells webhooks. The leader's side is in announcer.go.

// The types of event.
const (
	eventFinal   = "certificate.final"
	eventRevised = "certificate.revised"
	eventStuck   = "revoke.stuck"
	eventWhole   = "stop.final"
)

// announce queues the event of a final certificate, or of a later revision of it.
func (m *machine) announce(root ident.Root, record *pb.RootRecord, revision uint32, timeMs int64) {
	// A seal is revised only if it had an indeterminate carrier, which was announced.
	isAmendment := revision > 0 && m.version >= topology.SeventhVersion
	if m.outbox.Webhooks() == 0 || isUneventfulSeal(record) && !isAmendment {
		return
	}
	event := &pb.Event{Type: eventFinal, TimeMs: timeMs, Revision: revision, Revocation: &apiv1.Revocation{
		Root: root.Name(), Epoch: root.Epoch(), State: settledState(record), Carriers: record.Carriers,
		RevokedBy: record.Cut.Actor, Reason: record.Cut.Reason, RevokedAt: formatTime(record.Cut.TimeMs),
		Rebound: record.Survivors.GetRebound(), Indeterminate: record.Survivors.GetIndeterminate(),
		Observed: record.Observed, Stop: describeStop(record.Stop),
	}}
	if record.Forced {
		event.Revocation.State = "forced"
	}
	if revision > 0 {
		event.Type = eventRevised
	}
	m.outbox.Add(event)
}

// markStuck queues one event for each of the revokes that is still pending.
func (m *machine) markStuck(stuck *pb.Stuck, timeMs int64) {
	for _, state := range stuck.GetRevocations() {
		root := ident.NewRoot(state.Root, state.Epoch)
		if record := m.root(root); !record.Final && !record.Acknowledged && !record.AnnouncedStuck {
			record.AnnouncedStuck = true
			m.save(root, record)
			m.outbox.Add(&pb.Event{Type: eventStuck, TimeMs: timeMs, Revocation: state})
		}
	}
}
