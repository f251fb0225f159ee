package authority

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/outbox"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// tell sends a request to the first shard.
func (g *rig) tell(request proto.Message) proto.Message {
	g.t.Helper()
	reply, err := g.ask(g.nameIn("any", 0), request)
	g.want(err, "")
	return reply
}

// wantEvents checks the types and the roots on the first page of a queue.
func (g *rig) wantEvents(webhook uint64, retries bool, kind string, roots ...ident.Root) {
	g.t.Helper()
	var got []ident.Root
	for _, encoded := range g.tell(&pb.ReadEvents{Webhook: webhook, Retries: retries}).(*pb.EventPage).Events {
		event := &pb.Event{}
		if g.want(proto.Unmarshal(encoded, event), ""); event.Type != kind {
			g.t.Fatalf("the event is %v", event)
		}
		got = append(got, ident.NewRoot(event.Revocation.Root, event.Revocation.Epoch))
	}
	if !slices.Equal(got, roots) {
		g.t.Fatalf("webhook %d has events of %v, want %v", webhook, got, roots)
	}
}

func (g *rig) ended(prefix string) ident.Root {
	root := g.root(issuer, prefix, 0)
	g.want(g.cut(root), "")
	return root
}

func TestAnEventStaysUntilItsOwnReceiverHasAcceptedIt(t *testing.T) {
	g := newRig(t)
	g.ended("unheard")
	g.tell(&pb.Subscribe{Revision: 2, Webhooks: []uint64{1, 2}})
	g.tell(&pb.Subscribe{Revision: 1, Webhooks: []uint64{1}})
	a, b := g.ended("a"), g.ended("b")
	report := &pb.EventsSent{Webhook: 1, Next: 2, Failed: []uint64{0}}
	c := g.ended("c")
	for range 2 {
		g.tell(report)
		g.restart()
		g.wantEvents(1, false, eventFinal, c)
		g.wantEvents(1, true, eventFinal, a)
		g.wantEvents(2, false, eventFinal, a, b, c)
	}
	for range 2 {
		g.tell(&pb.EventsSent{Webhook: 1, Retries: true, Next: 1, Failed: []uint64{0}})
		g.wantEvents(1, true, eventFinal, a)
	}
}

// restartAround takes a checkpoint, lets the first shard go on, and only then writes it and restarts from it.
func (g *rig) restartAround(meanwhile func()) {
	s := g.shards[g.layout.Shards[0].ID]
	checkpoint := s.machine.Checkpoint()
	meanwhile()
	g.want(s.Commit(checkpoint.Write), "")
	s.open()
}

func TestACheckpointHasTheBacklogAndTheMarksAsTheyStood(t *testing.T) {
	g := newRig(t)
	g.tell(&pb.Subscribe{Revision: 1, Webhooks: []uint64{1}})
	g.tell(&pb.MarkObserved{Service: "mail", Period: 1})
	g.restartAround(func() {
		g.ended("later")
		g.tell(&pb.MarkObserved{Service: "mail", Period: 1, Ended: true})
	})
	g.wantEvents(1, false, eventFinal)
	if marks := g.shards[g.layout.Shards[0].ID].machine.observed; marks.Endings != 0 {
		t.Errorf("the marks are %v", marks.ObservedMarks)
	}
}

func TestASpanThatWasStoredAheadOfItsEventsIsMended(t *testing.T) {
	for _, stored := range []*pb.Span{{Next: 5}, {First: 1, Next: 2}, {First: 2, Next: 2}, {First: 7, Next: 9}} {
		g := newRig(t)
		g.tell(&pb.Subscribe{Revision: 1, Webhooks: []uint64{1}})
		a, b := g.ended("a"), g.ended("b")
		g.restart()
		subscription := &pb.Subscription{Webhook: 1, Fresh: stored, Retries: &pb.Span{}}
		damaged := &pb.Outbox{Revision: 1, Subscriptions: []*pb.Subscription{subscription}}
		g.want(g.shardOf(a).Commit(func(w store.Writer) { w.Set([]byte("Ooutbox"), store.Encode(damaged)) }), "")
		g.shardOf(a).open()
		g.wantEvents(1, false, eventFinal, a, b)
	}
}

func TestAReplicaTakesTheLaterPositionsOfItsLeader(t *testing.T) {
	g := newRig(t)
	g.tell(&pb.Subscribe{Revision: 1, Webhooks: []uint64{1}})
	g.tell(&pb.EventsSent{Webhook: 1, Next: 10})
	_, unsent := g.ended("sent"), g.ended("unsent")
	g.tell(&pb.EventsSent{Webhook: 1, Next: 11})
	g.wantEvents(1, false, eventFinal, unsent)
}

func TestARemovedWebhooksEventsAreDeletedAFewAtATime(t *testing.T) {
	g := newRig(t)
	g.tell(&pb.Subscribe{Revision: 1, Webhooks: []uint64{1}})
	for i := range outbox.DroppedPerEntry + 1 {
		g.ended(fmt.Sprint(i))
	}
	g.tell(&pb.Subscribe{Revision: 2})
	for _, want := range []uint64{1, 0} {
		g.restart()
		if left := g.tell(&pb.GetGauges{}).(*pb.Gauges).Undelivered[1]; left != want {
			t.Fatalf("%d events are left, want %d", left, want)
		}
		g.now += stuckCheck
		g.wantEvents(1, false, "")
	}
	g.restart()
	s := g.shards[g.layout.Shards[0].ID]
	if keys := store.NewBytesTable(s, 'W', 0).Keys("", "", 1)(); len(keys)+s.machine.outbox.Webhooks() > 0 {
		t.Errorf("the shard still has %q and %d webhooks", keys, s.machine.outbox.Webhooks())
	}
}

func TestAStuckRevokeIsAnnouncedOnceByAnyLeader(t *testing.T) {
	g := newRig(t)
	g.tell(&pb.Subscribe{Revision: 1, Webhooks: []uint64{1}})
	root := g.root(issuer, "r", 0)
	g.child(itself(root), "c")
	g.want(g.cut(root), "")
	g.now += stuckAfter / 2
	g.tell(&pb.GetGauges{})
	g.wantEvents(1, false, "")
	for range 2 {
		g.restart()
		g.now += stuckAfter
		g.tell(&pb.GetGauges{})
		g.now += adoptionDelay
		g.tell(&pb.GetGauges{})
		g.wantEvents(1, false, eventStuck, root)
	}
}

func TestAStepOfTheClockNeitherHastensNorHidesAStuckRevoke(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		g := newRig(t)
		g.tell(&pb.Subscribe{Revision: 1, Webhooks: []uint64{1}})
		root := g.root(issuer, "r", 0)
		g.child(itself(root), "c")
		g.want(g.cut(root), "")
		g.stepped = step
		pass := func(span time.Duration) {
			for end := g.now + span; g.now < end; g.now += stuckCheck / 2 {
				g.tell(&pb.GetGauges{})
			}
		}
		pass(stuckAfter / 2)
		g.wantEvents(1, false, "")
		pass(stuckAfter)
		g.wantEvents(1, false, eventStuck, root)
	}
}

func TestTheReserveCoversTheEventsOfADeadReceiver(t *testing.T) {
	g := newRig(t)
	root := g.root(issuer, "r", 0)
	m := g.shardOf(root).machine
	without := m.Reserve()
	g.tell(&pb.Subscribe{Revision: 1, Webhooks: []uint64{1, 2}})
	added := m.Reserve() - without
	g.want(g.cut(root), "")
	event := g.tell(&pb.ReadEvents{Webhook: 1}).(*pb.EventPage).Events[0]
	if added < int64(2*2*len(event)) || m.Reserve() != 0 {
		t.Errorf("two webhooks added %d bytes for events of %d, and %d are left", added, len(event), m.Reserve())
	}
}
