// Package outbox is a shard's queues of events for webhooks.
//
// An event is queued by the entry that makes it true, and leaves only after its receiver has accepted it, or when its
// webhook is removed. Each webhook has a second queue for events that have failed, so that those delay no new one.
package outbox

import (
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/queue"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const (
	statesPrefix, eventsPrefix = 'O', 'W'
	outboxKey                  = "outbox"
	// DroppedPerEntry bounds the work of deleting a removed webhook's events.
	DroppedPerEntry = 2048
	cachedBytes     = 2 << 20
	eventsPerPage   = 32
)

// Outbox is a part of a shard's state machine.
type Outbox struct {
	state  *pb.Outbox
	states *store.Table[*pb.Outbox]
	events *store.Table[[]byte]
}

// Open reads it from the shard's store.
func Open(state store.Reader) Outbox {
	o := Outbox{
		states: store.NewTable[pb.Outbox](state, statesPrefix, 1),
		events: store.NewBytesTable(state, eventsPrefix, cachedBytes).Weighed(func(e []byte) int { return len(e) }),
	}
	if o.state = o.states.Get(outboxKey); o.state == nil {
		o.state = &pb.Outbox{}
	}
	for _, s := range o.state.Subscriptions {
		o.queue(s, false).Mend()
		o.queue(s, true).Mend()
	}
	return o
}

// Trim is as for a store.Table.
func (o Outbox) Trim() {
	o.states.Trim()
	o.events.Trim()
}

// Checkpoint is as for a store.Table.
func (o Outbox) Checkpoint() store.Checkpoint {
	return store.Checkpoints{o.states.Checkpoint(), o.events.Checkpoint()}
}

// Tables returns those that the shard's stream must mirror, for a restore to have the events.
func (o Outbox) Tables() []archive.Table {
	return []archive.Table{archive.SinceFifth{Table: o.states}, archive.SinceFifth{Table: o.events}}
}

// Owns reports that a note is of one of those.
func Owns(note archive.Note) bool { return note.Kind == statesPrefix || note.Kind == eventsPrefix }

// Inherit keeps, in a restored shard, the queues of the webhooks that the new cluster begins with.
func (o Outbox) Inherit(webhooks []uint64) {
	if len(webhooks)+o.Webhooks() == 0 && o.Revision() == 0 {
		return
	}
	o.state.Revision = 0
	o.subscribe(&pb.Subscribe{Revision: 1, Webhooks: webhooks})
	for o.HasRemoved() {
		o.dropRemoved()
	}
	o.state.Revision = 0 // The new cluster numbers its lists afresh.
	o.save()
}

// Revision is that of the list of webhooks.
func (o Outbox) Revision() uint64 { return o.state.Revision }

// Webhooks counts them, with those that are removed and still have events.
func (o Outbox) Webhooks() int { return len(o.state.Subscriptions) }

// HasRemoved reports that a removed webhook has events left. Each Subscribe deletes some.
func (o Outbox) HasRemoved() bool {
	return slices.ContainsFunc(o.state.Subscriptions, (*pb.Subscription).GetRemoved)
}

// Read returns what a page needs from the store, and the function that then makes it.
func (o Outbox) Read(request *pb.ReadEvents) ([]store.Fetch, func() *pb.EventPage) {
	s := o.find(request.Webhook)
	if s == nil {
		return nil, func() *pb.EventPage { return &pb.EventPage{} }
	}
	q := o.queue(s, request.Retries)
	return q.Items.Fetch(nil, q.FirstKeys(eventsPerPage)...), func() *pb.EventPage {
		page := &pb.EventPage{First: q.First, More: q.Len() > eventsPerPage}
		for _, key := range q.FirstKeys(eventsPerPage) {
			page.Events = append(page.Events, q.Items.Get(key))
		}
		return page
	}
}

func (o Outbox) save() { o.states.Put(outboxKey, o.state) }

// find returns the subscription of a webhook that has not been removed, or nil.
func (o Outbox) find(webhook uint64) *pb.Subscription {
	for _, s := range o.state.Subscriptions {
		if s.Webhook == webhook && !s.Removed {
			return s
		}
	}
	return nil
}

func (o Outbox) queue(s *pb.Subscription, retries bool) queue.Queue {
	if retries {
		return queue.Queue{Span: s.Retries, Items: o.events, Name: fmt.Sprint(s.Webhook, "r")}
	}
	return queue.Queue{Span: s.Fresh, Items: o.events, Name: fmt.Sprint(s.Webhook, "f")}
}

// Add queues an event for every webhook.
func (o Outbox) Add(event *pb.Event) {
	encoded := store.Encode(event)
	for _, s := range o.state.Subscriptions {
		if !s.Removed {
			o.queue(s, false).Push(encoded)
		}
	}
	o.save()
}

// Apply carries out a Subscribe or an EventsSent.
func (o Outbox) Apply(command *pb.OutboxCommand) {
	switch c := command.Command.(type) {
	case *pb.OutboxCommand_Subscribe:
		o.subscribe(c.Subscribe)
		o.dropRemoved()
	case *pb.OutboxCommand_Sent:
		o.takeSent(c.Sent)
	}
	o.save()
}

func (o Outbox) subscribe(wanted *pb.Subscribe) {
	if wanted.Revision <= o.state.Revision {
		return
	}
	o.state.Revision = wanted.Revision
	for _, s := range o.state.Subscriptions {
		s.Removed = !slices.Contains(wanted.Webhooks, s.Webhook)
	}
	for _, id := range wanted.Webhooks {
		if o.find(id) == nil {
			o.state.Subscriptions = append(o.state.Subscriptions,
				&pb.Subscription{Webhook: id, Fresh: &pb.Span{}, Retries: &pb.Span{}})
		}
	}
}

// dropRemoved deletes some events of the webhooks that are gone.
func (o Outbox) dropRemoved() {
	budget := DroppedPerEntry
	for _, s := range o.state.Subscriptions {
		for _, q := range []queue.Queue{o.queue(s, false), o.queue(s, true)} {
			for ; s.Removed && q.Len() > 0 && budget > 0; budget-- {
				q.Pop()
			}
		}
	}
	o.state.Subscriptions = slices.DeleteFunc(o.state.Subscriptions, func(s *pb.Subscription) bool {
		return s.Removed && o.undelivered(s) == 0
	})
}

func (o Outbox) undelivered(s *pb.Subscription) uint64 {
	return o.queue(s, false).Len() + o.queue(s, true).Len()
}

// takeSent goes by positions, so a report that is repeated, or comes from a deposed leader, takes no other event.
func (o Outbox) takeSent(sent *pb.EventsSent) {
	s := o.find(sent.Webhook)
	if s == nil {
		return
	}
	q := o.queue(s, sent.Retries)
	for next := min(sent.Next, q.Next); q.First < next; q.Pop() {
		if slices.Contains(sent.Failed, q.First) && len(q.Front()) > 0 {
			o.queue(s, true).Push(q.Front())
		}
	}
	// Only a replica whose positions release 0.3.0 damaged can be behind its leader's. It would drop unsent events.
	if q.Next < sent.Next && q.Len() == 0 {
		q.First, q.Next = sent.Next, sent.Next
	}
}

// Measure adds the outbox's gauges.
func (o Outbox) Measure(g *pb.Gauges) *pb.Gauges {
	if g.WebhooksRevision = o.state.Revision; len(o.state.Subscriptions) > 0 {
		g.Undelivered = map[uint64]uint64{}
	}
	for _, s := range o.state.Subscriptions {
		g.Undelivered[s.Webhook] = o.undelivered(s)
	}
	return g
}
