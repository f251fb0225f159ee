package host

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/internal/replica"
)

func TestABacklogIsBoundedAndDoesNotDelayUrgentEvents(t *testing.T) {
	m := newMailbox()
	var ran []int
	accepted := 0
	for i := 0; m.Post(replica.Normal, func() { ran = append(ran, i) }); i++ {
		accepted++
	}
	if accepted != maxNormal || !m.Post(replica.Urgent, func() { ran = append(ran, -1) }) {
		t.Fatalf("it took %d normal events, or refused an urgent one", accepted)
	}
	for events := m.take(nil); len(events) > 0; events = m.take(events) {
		if len(events) > normalPerRound+1 {
			t.Fatalf("a round has %d events", len(events))
		}
		for _, event := range events {
			event()
		}
	}
	if len(ran) != maxNormal+1 || !slices.IsSorted(ran) {
		t.Fatalf("%d events ran, beginning with %v", len(ran), ran[:3])
	}
}

func TestAQuietEventWakesNobody(t *testing.T) {
	m := newMailbox()
	m.idle()
	if m.Post(replica.Quiet, func() {}); len(m.signal) > 0 {
		t.Fatal("a quiet event woke the actor")
	}
	if m.Post(replica.Internal, func() {}); len(m.signal) == 0 || len(m.take(nil)) != 2 {
		t.Fatal("an internal event did not wake the actor, or an event was lost")
	}
}
