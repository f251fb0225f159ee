package authority

import (
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// This file is the machine's side of webhooks. The leader's is in announcer.go.
//
// An event is queued by the entry that makes it true, and leaves only after its receiver has accepted it, or when its
// webhook is removed. Each webhook has a second queue for events that have failed, so that those delay no new one.

// The types of event.
const (
	eventFinal   = "certificate.final"
	eventRevised = "certificate.revised"
	eventStuck   = "revoke.stuck"
)

const (
	outboxKey = "outbox"
	// droppedPerEntry bounds the work of deleting a removed webhook's events.
	droppedPerEntry = 2048
)

type outbox struct {
	*pb.Outbox
	states *store.Table[*pb.Outbox]
	events *store.Table[[]byte]
}

func openOutbox(state store.Reader) outbox {
	o := outbox{
		states: store.NewTable[pb.Outbox](state, 'O', 1),
		events: store.NewBytesTable(state, 'W', cachedRecordBytes).Weighed(func(e []byte) int { return len(e) }),
	}
	if o.Outbox = o.states.Get(outboxKey); o.Outbox == nil {
		o.Outbox = &pb.Outbox{}
	}
	for _, s := range o.Subscriptions {
		o.queue(s, false).mend()
		o.queue(s, true).mend()
	}
	return o
}

func (o outbox) save() { o.states.Put(outboxKey, o.Outbox) }

// find returns the subscription of a webhook that has not been removed, or nil.
func (o outbox) find(webhook uint64) *pb.Subscription {
	for _, s := range o.Subscriptions {
		if s.Webhook == webhook && !s.Removed {
			return s
		}
	}
	return nil
}

func (o outbox) queue(s *pb.Subscription, retries bool) queue {
	if retries {
		return queue{s.Retries, o.events, fmt.Sprint(s.Webhook, "r")}
	}
	return queue{s.Fresh, o.events, fmt.Sprint(s.Webhook, "f")}
}

func (o outbox) add(event *pb.Event) {
	encoded := store.Encode(event)
	for _, s := range o.Subscriptions {
		if !s.Removed {
			o.queue(s, false).push(encoded)
		}
	}
	o.save()
}

// announce queues the event of a final certificate, or of a later revision of it.
func (m *machine) announce(root ident.Root, record *pb.RootRecord, revision uint32, timeMs int64) {
	if len(m.outbox.Subscriptions) == 0 {
		return
	}
	event := &pb.Event{Type: eventFinal, TimeMs: timeMs, Revision: revision, Revocation: &apiv1.Revocation{
		Root: root.Name(), Epoch: root.Epoch(), State: "acknowledged", Carriers: record.Carriers,
		RevokedBy: record.Cut.Actor, Reason: record.Cut.Reason, RevokedAt: formatTime(record.Cut.TimeMs),
		Rebound: record.Survivors.GetRebound(), Indeterminate: record.Survivors.GetIndeterminate(),
		Observed: record.Observed,
	}}
	if record.Forced {
		event.Revocation.State = "forced"
	}
	if revision > 0 {
		event.Type = eventRevised
	}
	m.outbox.add(event)
}

func (m *machine) applyOutbox(command *pb.OutboxCommand, timeMs int64) {
	switch c := command.Command.(type) {
	case *pb.OutboxCommand_Subscribe:
		m.outbox.subscribe(c.Subscribe)
		m.outbox.dropRemoved()
	case *pb.OutboxCommand_Sent:
		m.outbox.takeSent(c.Sent)
	case *pb.OutboxCommand_Stuck:
		for _, state := range c.Stuck.Revocations {
			root := ident.NewRoot(state.Root, state.Epoch)
			if record := m.root(root); !record.Final && !record.Acknowledged && !record.AnnouncedStuck {
				record.AnnouncedStuck = true
				m.save(root, record)
				m.outbox.add(&pb.Event{Type: eventStuck, TimeMs: timeMs, Revocation: state})
			}
		}
	}
	m.outbox.save()
}

func (o outbox) subscribe(wanted *pb.Subscribe) {
	if wanted.Revision <= o.Revision {
		return
	}
	o.Revision = wanted.Revision
	for _, s := range o.Subscriptions {
		s.Removed = !slices.Contains(wanted.Webhooks, s.Webhook)
	}
	for _, id := range wanted.Webhooks {
		if o.find(id) == nil {
			o.Subscriptions = append(o.Subscriptions,
				&pb.Subscription{Webhook: id, Fresh: &pb.Span{}, Retries: &pb.Span{}})
		}
	}
}

// dropRemoved deletes some events of the webhooks that are gone.
func (o outbox) dropRemoved() {
	budget := droppedPerEntry
	for _, s := range o.Subscriptions {
		for _, q := range []queue{o.queue(s, false), o.queue(s, true)} {
			for ; s.Removed && q.len() > 0 && budget > 0; budget-- {
				q.pop()
			}
		}
	}
	o.Subscriptions = slices.DeleteFunc(o.Subscriptions, func(s *pb.Subscription) bool {
		return s.Removed && o.undelivered(s) == 0
	})
}

func (o outbox) undelivered(s *pb.Subscription) uint64 {
	return o.queue(s, false).len() + o.queue(s, true).len()
}

// takeSent goes by positions, so a report that is repeated, or comes from a deposed leader, takes no other event.
func (o outbox) takeSent(sent *pb.EventsSent) {
	s := o.find(sent.Webhook)
	if s == nil {
		return
	}
	q := o.queue(s, sent.Retries)
	for next := min(sent.Next, q.Next); q.First < next; q.pop() {
		if slices.Contains(sent.Failed, q.First) && len(q.front()) > 0 {
			o.queue(s, true).push(q.front())
		}
	}
	// Only a replica whose positions release 0.3.0 damaged can be behind its leader's. It would drop unsent events.
	if q.Next < sent.Next && q.len() == 0 {
		q.First, q.Next = sent.Next, sent.Next
	}
}

// measure adds the outbox's gauges.
func (o outbox) measure(g *pb.Gauges) *pb.Gauges {
	if g.WebhooksRevision = o.Revision; len(o.Subscriptions) > 0 {
		g.Undelivered = map[uint64]uint64{}
	}
	for _, s := range o.Subscriptions {
		g.Undelivered[s.Webhook] = o.undelivered(s)
	}
	return g
}
